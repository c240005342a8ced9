# Answers that depend on the order of rows

- **Topic:** SQL

## The problem

Our documents said that float sums "are added up in another order", and that a subquery's order can be lost, as if PostgreSQL promised neither.
That is only half true. The generator had kept away from such queries. Once 4% of its queries fixed the order, 14 of 1,927 answers were wrong.

- `sum(x ORDER BY id)` ignored its `ORDER BY`, and so did every aggregate but `string_agg`.
- Even in a window, DataFusion adds floats in several lanes, and takes variances by Welford's method, where PostgreSQL uses that of Youngs and Cramer.
- `max` of `0` and `-0`, or of `1 day` and `24:00:00`, picked by the bytes, where PostgreSQL keeps the last that it meets.
- A sorted subquery's order reached only a `string_agg` or a window directly over it.

## Choices

| | Chosen | Instead of |
|---|---|---|
| Floats | [An aggregate of our own](../crates/query/src/functions/floats.rs), with PostgreSQL's steps. It replaces five of DataFusion's, and a second sum that watched for overflow | Refusing ordered sums, which would refuse every running total |
| `ORDER BY` in an aggregate | [Keep the values, and sort them at the end](../crates/query/src/functions/in_order.rs) | Asking the plan for sorted input. Partial sums would still be merged in any order, and a query could have only one order |
| A subquery's order | [Its sort keys go up as hidden columns](../crates/query/src/bind/order.rs) | Numbering its rows, which would stop a filter from reaching the scan. Only shared rows are numbered, since they can gain no column |

The price is memory: an ordered aggregate does not spill. Six of them over 600,000 rows were `53200` in a pool of 183 MB. Ordered sums, windows and sorted
subqueries on that table, in parallel plans, otherwise gave PostgreSQL's digits.

## Where PostgreSQL has no one answer

Each of these was run on 15.18, with the same rows throughout.

| Query | What changed | Its answers |
|---|---|---|
| `sum(x)` of 1/1 to 1/500,000 | No workers; then two, three times | 13.699580042305627; …488, …400, …344. `avg` and `variance` moved too |
| `sum(x)` of 1e308, -1e308, 1e308 | `UPDATE … SET id = id` of a row | 1e308; then `22003` |
| `max`, and `DISTINCT`, of 1.5, 1.50, 1.500 | The same | 1.500, then 1.50; 1.5, then 1.500 |
| `string_agg` over a descending subquery joined to a table | A hash join; then a merge join | `1,2,3,4,5`; `5,4,3,2,1`. Its manual warns of this |
| `UPDATE t SET id = id + 1` | An `UPDATE` of a row to itself | `23505`; then success |
| `SET id = 1 / $1` on no rows, with 0 | A custom plan; then a generic one | `22012`; success |

## PostgreSQL's own faults, confirmed

[Journal 121](121-random-queries.md) put some differences down to the source, two of them only by reading. Those two queries were not kept, so we wrote
them anew from their description. In each case below the server contradicts itself.

| Fault | One way | Another way | On 18 too |
|---|---|---|---|
| `CASE WHEN $1 THEN ARRAY[d] ELSE ARRAY[c] END`, where `c` is under `C`, sorted | Custom plan: `{a}`, `{B}` | Generic plan: `{B}`, `{a}` | Yes, and for plain text |
| `CASE WHEN $1 THEN 7 ELSE k END` twice, under `ROLLUP` of it | Custom plan: the total's row is `NULL, 7` | Generic plan: `NULL, NULL` | Yes |
| `SELECT k a, k b … GROUP BY a, ROLLUP (b) ORDER BY b DESC, a` | `b` is 2, NULL, 1, NULL, which is not sorted | Sorted outside: NULL, NULL, 2, 1, as here | Yes |
| `WHERE k = 1 GROUP BY ROLLUP (k), s ORDER BY k DESC` | 1, NULL | Sorted outside: NULL, 1 | No |
| A join to sorted grouping sets of one column twice | Merge join: 0 rows | Without: 12 | Yes |
| `(u.k = ANY (an empty array)) <= false` above a left join | 0 rows | Behind `OFFSET 0`: 2 | No |

So the generator is right to avoid them, and the third is rightly tested only on Freshet. It now avoids the first two as well, by hiding the
expression from the planner rather than by leaving it out. Behind versions before 18 it sorts no grouping sets at all, so long runs should include 18.
We could not make the fault in `dense_rank` appear again, in 105 tries. The generator does not avoid that one.

## The two internal errors

"Expects PARTITION BY expression to be ordered" came from `PARTITION BY abs(g)` over `WHERE abs(g) = g`: DataFusion sorts by one of the equals and then looks for the
other. A window is no longer told of equal expressions. "LogicalBatch input batches must have the same schema" came from shared rows whose column
the optimiser had found to have no NULLs, after their readers were planned. Our first 180 guesses at it missed, since any projection in between mends the schema.
Now all that a nested loop keeps is put under one schema.
