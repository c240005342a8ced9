# Reading the SQL front with fresh eyes

- **Topic:** SQL

Someone who had written none of it read all of `sql`, `bench`, `connect` and `credentials`, and tried what looked weak.
The machine was shared, so times are rough.

## Three statements that ended a node

Depth was limited wherever the *text* nests. But a flat list can become a chain later. Of 34 statements written to find
that, three ended the primary. None of them writes, so any user could have sent them.

| Statement | The chain | Now |
|---|---|---|
| 20,000 named windows, each built on the last | our look-up of a name | `54001` beyond 500 |
| `7 IN (a, a, …)` with 100,000 columns | ORs, nested to the left | `54001` beyond 4,000 conditions |
| `t JOIN t JOIN t …`, 3,000 times | a recursion that the parser does not count | `54001` beyond 500 |

Four more took memory without bound: a ROLLUP of 50,000 keys (3.9 GB when we stopped it), an IN list of sixty 30 MB values
(2.6 GB), 1,500 DISTINCT aggregates (1.3 GB) and 5,000 windows (0.5 GB). Named portals kept their parameters uncounted.
All are now refused. The [limits](../crates/query/src/bind/limits.rs) count for the whole query, since limits on each
list would multiply by nesting.

*What remains.* Planning cannot be cancelled, and within the limits it can be slow: an IN list of 3,990 expressions, and a
natural join of 1,600 columns, each took over 15 s. Values that one expression holds at once are limited each, not together.

## Eight wrong answers

About 230 statements, aimed at places where the code looked doubtful, went to Freshet and to PostgreSQL 15. All that differed in
silence were rare spellings. [`readings.slt`](../tools/e2e/tests/sql/readings.slt) holds them.

| | We | Now |
|---|---|---|
| `ORDER BY (k)`, `ORDER BY (1)`, in a read by key | sorted by the table's column, or not at all | right |
| `char 'abc'` | cut it to one character | right |
| A column named `"current_schema"`, in a report | called the function | right |
| `a ~ b \|\| c` | joined first | `0A000` |
| `interval '1' week` | read a unit, where PostgreSQL reads an alias | `0A000` |
| An aggregate whose only column is an outer one, in `FILTER` or `ORDER BY` | aggregated the inner rows | `0A000` |
| `WITH RECURSIVE` naming a later query | read the table of that name | `0A000` |
| `(… LIMIT 3) OFFSET 1` | limited first | `0A000` |

So many from so few tries means that there are more.

## And more

There were. A throwaway generator sent about 14,000 statements to a replica or a primary and to PostgreSQL 19: typed expressions,
key ranges, joins, subqueries, groups, windows and writes. About 470 more were written by hand. Values, types, names and SQLSTATEs
were compared. [`report_corners.slt`](../tools/e2e/tests/sql/report_corners.slt) holds what differed in silence.

| | We | Now |
|---|---|---|
| A `WITH` query used twice, or the rows around a correlated subquery, that has a `LIMIT`, ties or a float sum | computed different rows each time | one thread |
| A correlated subquery, for an outer `-0` | gave NULL | right |
| `min` and `max` of floats, with a computed NaN | took it for the least | right |
| `min(CASE … END)` of a `char` | lost the padding | right |
| `IN` with columns of several types; `real = ANY (ARRAY[…])` | compared all in one type | right |
| The same in `CASE x WHEN` | the same | `0A000` |
| `ROLLUP (k, 0)`; `ROLLUP (k, k::bigint)` | made NULL of the `0` in our formula for variance; took two keys for one | `0A000` |
| `0b11` | read `0 AS b11` | `0A000` |

The first is the worst, and the generator could not find it: its tables were too small to be read in parallel. At 60,000 rows
written queries passed too. At 700,000, a `LIMIT 300` joined to itself gave 70 rows, and a correlated `count(*)` over a `LIMIT 50`
was NULL in all 50. Refusing would have cost common reports, so such a report now runs in one partition, where each copy reads in the same order.
That is not enough: beside eight other clients, a `DISTINCT ON` with ties, joined to itself, once gave 1 row of 97, probably because the
copies spilled differently. Alone it gave 97. The cure is to compute shared rows once and keep them: see [journal 98](098-computing-shared-rows-once.md).

## Long turns on every shared thread

[Journal 83](083-checking-every-promise.md) left this: as many long one-row statements as there are warm threads hold up all
the other brisk sessions. The options were weighed, not measured.

| Option | |
|---|---|
| Send home any plan that calls `repeat`, `LIKE` and the like | Most such statements are short, and would lose the warm threads. It misses a slow disk |
| Give up the thread inside a function that meets a large value | Every function must remember to. It misses a slow disk too |
| More threads | Moves the bound, and cools them |
| **Fetch the others home** | Needs to know nothing of why a turn is long. A turn costs one more uncontended lock |

The watchdog already nudged each pool every 5 ms. If a nudge has not run after 35 ms, every
session that is not itself in a turn is taken back by its own thread. A timer that such a session had already set stays
with the stalled pool, and is late. Sessions beyond the first few hundred have no thread of their own, and can still be held up by
as many long turns as there are cores.

A primary alone took 5,000 orders a second for 8 s, on a machine at a load of about 200. "After" has other changes too.

| | Before | After |
|---|---|---|
| Worst order, beside nine statements of 2 s each | 1.90, 2.06 s | 0.20, 0.37 s |
| Its processor time without them, seven runs | 6.3 to 7.1 s, mean 6.7 | 6.1 to 8.0 s, mean 7.1 |

The difference in processor time is within that machine's noise, but a few percent cannot be ruled out.

## A bench that outlived its primary

`freshet bench` once sat for a minute after the primary's machine lost power. It had no TCP probes then, and has since
gained them: with the network cut under a killed primary, it gave up after 29 s. But a second cause was still there. It
joined its 64 connections with `try_join_all`, which beyond thirty futures reports them in order. So a connection's error
went unheard for as long as any before it was waiting.
