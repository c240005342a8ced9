# What short reads still cost

- **Topic:** SQL

The aims were a mean of 1.5 times a standby's time for [the awkward reads](622-the-first-speed-work-measured.md), with none over 20, and 1.5 times its rate for short queries. Neither is met.
All figures here are from an incremental optimised build, on a machine whose 32 cores had a load of 15 to 100. So the shares of a profile are surer than any time.

## Awkward reads

One run before [850](850-more-of-a-page-by-row.md) and [851](851-wide-rows-and-repeated-loops.md), and one after, as times over the standby's. Every compared answer was right.

| | Before | After |
|---|--:|--:|
| A few wide rows | 321 | 2.1 |
| Gaps filled by a series | 122 | 2.0 |
| The latest of each of 700 | 20 | 1.7 |
| `stddev` of a join | 19 | 0.7 |
| A running total | 18 | 0.7 |
| A join whose order depends on its values | 9.0 | 1.1 |
| The latest of 260 partitions | 5.1 | 3.7 |
| All 28 steady kinds, geometric mean | 3.1 | 1.6 |
| A swapped table, p99 | 110 | 165 |

What is left:

| Kind | Times | What stands in the way |
|---|--:|---|
| A swapped table | Over 100 | No query's work. `ADD PRIMARY KEY` has the decoder copy the new table again, which took 1.0 s for 800,000 rows, and reads wait for that. A replica would have to give the rows their new keys itself |
| Rows that were written together | 4 to 6 | They lie in the order of a random key, so each is in another page. Two functions that touch a page first have 38% of the time. Prefetching was not tried |
| Rows from small commits | 4 to 5 | They are in RocksDB, and each is a seek |
| A table of 2,500 rows with no index | 4 to 6 | It is run by row already, at 0.4 µs a row from RocksDB's iterator. A first guess, that it was a report, was wrong |
| After a purge, and busy beside a backfill | 5 to 6 | Not traced |

## Prepared short queries

A lookup by key, from 16 connections. The shares are of all the replica's samples, by their stacks.

| Part | % |
|---|--:|
| System calls | 45 |
| The store's lookup, mostly misses of the processor's caches | 14 |
| Checking that the plan's names and rights still hold | 4.9 |
| The same for the search path and revoked functions | 2.1 |
| Describing the rows, which libpq asks for each time | 3.5 |
| Binding | 3.0 |
| Reading clocks | 1.4 |
| The record of statements | 0.8 |

The checks, the clocks and the record, which were suspected, come to 9% together. `794afb5a` was not profiled beside this, so the 20% that was measured there is not accounted for in full.
Confirming the catalog's mirror is not among the functions that have over 0.6%.

A description is now written in place, with no copy of each name. That can gain 3% at most, which this machine could not show. The checks stay: to keep their outcome needs
a proof that nothing which they read has changed, and a mistake there shows rows to a role that has lost them.

In a join by key, the one range costs another 11% in RocksDB's iterator and the merge. The filters of recent keys let a lookup pass RocksDB by, but say nothing of a range.

## A wrong answer that is PostgreSQL's

With seed 8520, the random queries find a difference on PostgreSQL 15.18, for a correlated `= ALL` over `SELECT DISTINCT …, rank() OVER …` with a condition on the rank.
On a small copy of the query, that version gave another answer after `ANALYZE`, or with `MATERIALIZED`. Those answers, and 18's, agree with the rule that the replica followed.
