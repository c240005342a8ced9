# More of a page by row

- **Topic:** SQL

## The problem

A report costs 3 ms or more to plan, at each execution. So a running total of ten rows, a `stddev` of thirty, or a `generate_series` to fill gaps took 14 to 87
times as long as on a standby. Fixed limits did the same to a `LATERAL … LIMIT 1` for 700 rows, and to a merge of over 128 partitions. And joins were ordered before their values were known.

## Options

Only those in bold were built. The others have no numbers.

| For | Option | Why not, or why |
|---|---|---|
| Forms | Keep reports' optimised plans | A report still starts threads, and has no ordered index scan |
| | **Give the row executor the forms** | The formulas of variances, the percentiles, the set functions, and the meaning of `WINDOW` and of grouping sets are one piece of code for both executors. Frames and `lag` are written twice, and the random queries compare them |
| Many lookups | An operator of reports that runs a short plan for each row | It is the right design for loops of any length, and is still to be built, as is an ordered index scan |
| | **Raise a run's budget by the largest table of its whole plan** | A long run [holds up nobody now](580-a-long-read-gives-up-its-place.md). Before, only a table that had been opened by an index could raise it |
| Merges | Keep every partition's reader | Their pages are in no budget |
| | **Keep the 128 whose rows come first, and give up if another is needed** | A `LIMIT` nearly always ends the merge before that |
| Join order | Plan at each execution | It costs more than most runs |
| | **Keep up to three other orders, and weigh each by the store's estimate of its first table** | Only for a statement's outermost query. Another order must promise twice the speed |

An aggregate over a sliding frame begins again for each row. That gives PostgreSQL's digits for floats and numerics alike, and the run's budget bounds it.

A `RANGE` frame sorts by the same integer as a report's does. A first version added the offset to the key, and so answered around month ends and missing hours, where a report refuses.
Such a query would have worked only while its rows were few. `(a, b) IN (SELECT …)` is an `EXISTS`, where only its truth matters. `random()` is taken where each row of the answer draws once.

Still reports, at 19 to 53 times a standby's time for ten rows: `FULL JOIN`, `INTERSECT ALL`, `EXCEPT ALL`, the aggregates of two variables, and `random()` in a condition or a subquery.
Of the 3 ms that the shortest such report takes, binding is 11%, DataFusion's optimiser 16% and its physical planner 24%. No one function has over 6%.
A read of a sequence is a report too, and waits for the decoder's next reading.

## Figures

The server's processor time for a query, in ms, over 400,000 parcels. One run each, of a second, on the quick build and a very busy machine.
That build takes twice a standby's time for a plain read by an index, which this work does not touch.

| | Before | After | A standby |
|---|--:|--:|--:|
| `stddev` of a join | 12.8 | 0.22 | 0.30 |
| A running total | 4.1 | 0.12 | 0.064 |
| `lag`, and a moving mean | 4.1 | 0.16 | 0.097 |
| A percentile | 3.6 | 0.12 | 0.057 |
| `ROLLUP` | 6.0 | 0.13 | 0.060 |
| `EXCEPT` | 5.2 | 0.19 | 0.063 |
| Gaps filled by `generate_series` | 16.4 | 0.24 | 0.10 |
| The latest of each of 700 | 117 | 11.2 | 6.6 |
| The latest of 260 partitions | 53 | 12.4 | 4.6 |
| A join whose order depends on its values | 3.8 | 0.28 | 0.38 |
