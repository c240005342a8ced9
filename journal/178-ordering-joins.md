# Ordering joins from samples

- **Topic:** SQL

**The problem.** Joins ran in the order written, and DataFusion chose their sides from a guess of twelve bytes a column and a fifth of the rows for any
filter. One customer's order lines took 2.8 s, since all lines were held. DataFusion has no search for an order, so that had to be ours.

**Where to get statistics.** Bounds and counts kept in segments would be free to read, but a primary has no segments, and they say nothing of
`name LIKE '%green%'` or of two conditions that go together. So the planner keeps 2,048 rows of each table, and runs the scan's real conditions on them.
The first join takes the sample, and a scan of a few keys takes none. Nothing is stored, and nothing has to be run.

Reading single rows at random would cost a page each, so the sample is 32 runs of 64. An order's lines then come together, and would make the usual
estimator believe in a few hundred orders. So a value counts once for each run. The count of rows is scaled from the
store's estimate of bytes. At first we took the bytes of a row from the table's first 32,768, which segments that overlap estimate badly.
Segments now say it themselves.

**The search** is by dynamic programming up to eight inputs, and greedy until that many are left. Left, semi and anti joins take part, and equalities are
transitive. Every hash join holds its smaller side in one table for all partitions. That leaves the build on one thread, which a machine of many
cores will feel; we measured only four.

| ms, four cores, columns cached | Kernels alone | Ordered | And as below |
|---|--:|--:|--:|
| Q4 | 277 | 61 | 56 |
| Q7 | 434 | 117 | 96 |
| Q18 | 1,149 | 577 | 300 |
| Q20 | 321 | 532 | 67 |
| Q21 | 362 | 199 | 157 |
| One customer's lines | 3,976 | 68 | 61 |
| All 22, over DuckDB's time (3.24 before kernels) | | 2.36 | 1.90 |

Q20 first got slower. Its correlated subquery ran for all 800,000 rows of `partsupp`, though an `IN` beside it keeps 8,500. Now such a condition
narrows the outer values too, and those are computed once. In Q18 a new name for a column stood between the joins, and hid them from each other.

**What went wrong.** A source of unknown size was taken for 1,000 rows. A test joins a table to a series of nine trillion: the plan held the series,
and spilled 33 GB. A series' length is now read, and [spills are bounded](179-memory-for-reports.md).

**Two orders that did not pay.** DataFusion moved a final sort below a join, and sorted 200,000 parts to show seven. And in Q18 it kept groups in key
order between their two stages, so that the partitions, which are ranges of keys, took turns.
Hiding that order took it from about 280 ms to 140.

**On a workload that it was not made for.** TPC-DS at scale 1, with primary keys, 8GB and four cores; the 95 queries that `e46423e` answered, each with the
same rows as there. The first try took 0.73 of that commit's time, but Q93 went from 100 ms to 625: an outer join that could have been an inner one held all
2.9M sales. With that and the count of rows mended it takes 27 ms, and all take 0.47 of the old time, or 1.56 times DuckDB's. Some are still slower than from the old cache of
decoded columns: Q7 144 ms against 67, Q9 246 against 145. Q14 takes 2.4 s, ten times DuckDB's, since each use of a `WITH` query and each grouping set computes it again.
