# Choosing an index at each execution

- **Topic:** Indexes

## The problem

[Short plans](255-short-plans.md) are kept and shared, and literals are lifted out of them. So a plan never sees its values. PostgreSQL
plans again for each set of values until a generic plan seems as good, and needs the values for three things: uneven keys, the predicates
of partial indexes, and conditions such as `$1 IS NULL OR owner = $1`.

## Options

- **Plan each execution,** as PostgreSQL does. That costs more than most of these queries.
- **One index for each plan, from the source's statistics.** Wrong for the one tenant that has half the rows. And `pg_stats` holds values
  of columns that may be excluded.
- **Keep the alternatives, and ask the store.** Taken. The others were not built.

## The design

A way into a table keeps every path that no other supersedes: one that uses all of another's conditions, and gives as much of the order.
Most ways are left with one, and ask for no estimate. Otherwise the store counts each path's entries for these values, and the asking ends
at the first with 16 or fewer.

- **Guards.** What PostgreSQL proves of constants is checked at each execution: that the predicate holds of `$1`, that `$2` is the
  constant in the index's expression, that an optional condition is on.
- **A way keeps its promise of order on every path,** by sorting if it must. So the loops around it are planned once.
- **An ordered read may be a bad bet.** `WHERE state = 'late' ORDER BY id LIMIT 10` goes by the key if many rows are late, and they may all
  be at the far end. Once it has read as many rows as the narrowest path has in all, it turns to that, and leaves out the rows that it has given.
  So it reads at most twice what that path would, as long as both fit the budget.
- **A wide range is given up after 128 rows,** when the store is first asked for its size. Asking at once would tax every small probe.
  This serves ranges of keys too, which used to be read for 4,096 rows.
- **An index raises the budget** by a hundredth of the table, up to 60,000 rows, since the report that would follow scans everything.
  This is a stopgap: such a run holds its thread, and past the bound there is a cliff. Reports should read through indexes.
- **A skip scan** lists up to 32 values of one column that has no condition, by a probe for each. It is tried only if all else has 500 rows.
- **Joins are ordered from a sample:** seven rows of the table, and the index's count for the keys of each.
- **A table of up to about 1,000 rows needs no index.** Applications search such tables freely, and a report costs milliseconds to start.

## What failed

At first a query that had any index among its paths was no longer streamed. `WHERE id > $1 AND state = $2 ORDER BY id LIMIT 10000` then
passed the budget and became a scan of the rest of the table, for each batch. Now it starts again as the stream that it was.

A statement that was prepared as a report stayed one for ever, since such a plan watches no table. Indexes reach a new replica after its
tables do, so an early client would never have used them. Each execution of a report now tries for a short plan first.

A path that used a part of an `OR` counted as using all of it. In `(org = 4 AND name > 'c') OR (org = 4 AND name = 'x') ORDER BY name` the wide
index on `name` thus superseded the narrow one on `org`. Such a path now supersedes none.

Reading small tables by row took most tests' queries away from the reports. The differential tool, and the tests that compare with the
source, now ask both executors.

## What it gains, and what is left

One run on an idle machine with 10 million orders, at `449396b3`, which has indexes and the store's row pages but no skip scans or small
tables. The geometric mean of our rate over a standby's rose from 0.007 to 0.57. The parts were not timed by themselves.

| Prepared query | Our processor time, µs | The standby's |
|---|--:|--:|
| By e-mail | 145 | 100 |
| A customer's latest 20 | 249 | 148 |
| A page of 50, by time | 542 | 148 |
| A tenant's last 30 days | 1,363 | 387 |
| `jsonb @>` | 544 | 732 |
| A count of about 1,000 rows | 3,220 | 234 |

The count fetches every row, where PostgreSQL reads only its index. To do the same, the store must know that a version still shows without
reading its key. That has not been tried.

Of 48 forms of query from applications, these still become reports although PostgreSQL is quick: an order by an enum or a collated `citext`,
`<<` of networks, `min` with `max`, a page of groups, and an `OFFSET` of thousands. So does one that needs a predicate with an enum's label.

The differential tool's `indexed` schedule ran two seeds in each of two locales: 25,600 comparisons, 5,600 queries whose plans had an index,
and none wrong.
