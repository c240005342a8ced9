# Short plans, run by row

- **Topic:** SQL

## The problem

Whatever was more than one table by its key was planned by DataFusion at each execution. Three tables joined by key cost 4,500 µs of
processor time, against PostgreSQL's 150, and the store had under a tenth of the samples.

## The design

A query is bound to [a typed tree](254-one-plan-of-our-own.md). If each table can be reached by its key, given the tables before it, the
tree is planned as nested loops. The next table is always the one with the narrowest way in. `way_into` in `plan/short/loops.rs` is where
an index, or a choice of partitions, will be another candidate.

- **A run sends nothing until it has ended,** and never waits. So it needs no permits, no claims and no pause, only a budget: 512 lookups,
  4,096 rows, 2 MiB, and 1 MiB of answer. Past that, or near a wide row, the statement starts again as a report in the same snapshot.
- **It starts again after an error too.** A subquery is run before the expression that has it, even in a branch of a `CASE` that is not
  taken, and conditions are asked in our order. That can raise an error that PostgreSQL would not. Giving the evaluator lazy subqueries
  would mend only the first. Starting again means that short plans add no error at all, and costs a failing query a report's time.
- **Nothing volatile is taken,** as it might be evaluated twice. Nor are sums of floats, or aggregates that show the order of rows.
- **Rights and definitions are checked at each execution,** by looking each name up again. With the role in the cache's key, a `REVOKE`
  would still have had to find the plans. So the key has only the text, the search path and the time zone, and roles share plans.
- **The cache** is `quick_cache`, which evicts what is used least. The old map forgot everything when it was full. This was not timed.
- **Statements with literals** share a template's plan, now also with subqueries and up to 4 kB long. The numbers in `GROUP BY` are left alone.

## What it gains

The replica's processor time for each query, in µs, with the protocol's. Both columns are one binary, with `enable_nestloop` off and on.
The tables have 20,000 to 300,000 rows, and the keys are random, but for the UUID. These are single runs of `pgbench`, on a machine with
five times more work than cores, of a build that was only partly optimised. Trust only the large ratios.

| Query | Report, prepared | By row | Report, as text | By row | PostgreSQL 15, prepared | As text |
|---|--:|--:|--:|--:|--:|--:|
| One row by key (by row in both) | 188 | 208 | 142 | 160 | 35 | 50 |
| An order, its lines and their products | 6,300 | 339 | 5,633 | 444 | 51 | 208 |
| Three tables, by UUIDs | 14,000 | 379 | 12,933 | 322 | 50 | 198 |
| `count` and `sum` of an order's lines | 2,467 | 180 | 3,400 | 166 | 41 | 85 |
| One row with `EXISTS` | 4,967 | 209 | 4,700 | 190 | 38 | 130 |
| A page of 20, with a left join | 9,933 | 1,416 | 9,900 | 1,450 | 182 | 290 |
| **Too long:** a sum over 190,000 keys | 8,650 | 11,250 | 7,800 | 13,200 | 36,200 | 38,650 |

What is left seems to be the store's: each further lookup in the page costs about 60 µs. That was not profiled.

**The last row is the price.** A wide range of keys is read for 4,096 rows before it is given up. The store's estimate of the range's size,
asked after a few hundred rows, should save most of that. It has not been tried. A join does count its outer rows before it looks any up.

## What failed

The first budget counted only rows and bytes. An existing test sent an `IN` list of 100,000 columns, which a short plan took, and would have
evaluated for every row with no check for a cancel. A short plan now has at most 4,000 nodes, and checks at each row.

A review found that some forms ran by row but were refused as reports, and so worked only while their rows were few: a subquery in a left
join's `ON`, and a `LIMIT` with a `CASE`. Those are no longer short. There may be others, until reports are made from the same tree.

Still open: the budget counts rows, not the work on each. Costly functions of 4,000 rows, or a range full of deleted rows, can hold a
session's thread for seconds.

## How it is tested

The differential tool's `keyed` schedule draws joins and subqueries by key, over keys of every type. Whatever the replica runs by row is asked
again as a report. Queries of tables that may be migrated are prepared, and asked again after the next migration.

Nine seeds, in two locales each, gave 63,000 comparisons, 20,000 queries that ended by row, 7,900 answers from kept plans, and none wrong.
