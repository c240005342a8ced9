# Everyday reports

- **Topic:** SQL

A report that was written for PostgreSQL should run unchanged. To learn how far off that was, we wrote
[200 reports](../tools/e2e/tests/reports) over a web shop before looking at what was supported. **76 ran**, and none differed.
The rest wanted some sixty functions, and three things that no expression could do: give several rows, hold a group's values, or be a row.

| Option | Why not |
|---|---|
| DataFusion's functions | Not tried, for reasons that can be read off them. They take Arrow's types, and our numerics, arrays and JSON are bytes and text of our own. Its `to_char` takes chrono's templates, and it has no JSON. Writes and reads by key, which do not use DataFusion, would have lacked them. |
| More variants of `Generic` | Each needs an arm in the binder and another in the evaluator. |

**Choice.** One more table of functions, whose arguments may be "any array", "its element" or "anything". A function is one line and a body. Then:

- **A set is an array.** Each column of a set-returning function is a function that gives an array, and DataFusion unnests those beside the row that they
  came from. So a lateral call needs no join. The price is that one call's rows are bounded as a value is.
- **An aggregate that needs all its values collects them into an array**, and a scalar function finishes it. `array_agg`, the JSON aggregates,
  percentiles, `mode` and `ARRAY(SELECT …)` share one accumulator. It cannot spill within a group.
- **A row has no type.** It is taken apart where it is compared, or made into JSON on the spot. That covered every use in the reports.
- **A frame of time is a frame of integers.** Each time gets a number from which the offset is a fixed distance. Months and days are not always so, and
  each row checks that for itself.

Now **196 run**, and none differs. The other four use `daterange`, `money`, a JSON path and full-text search. The same person wrote the reports and then the
functions, so that share flatters us. Of 58 further one-liners, written afterwards to look for gaps, 43 were refused; about a third of those were then mended.

## What the comparisons found

| | Source | Same | Refused | Different |
|---|---|--:|--:|--:|
| TPC-DS at scale 0.1, in DuckDB's wording | 15 | 99 | 0 | 0 |
| Random queries, seeds 2000 to 2019, after the mends below | 15 | 71,831 | 4,633 | 0 |
| The same, seeds 3000 to 3009 | 19 | 34,675 | 3,813 | 0 |
| PostgreSQL's regression SELECTs, 26 files | 19 | 2,686 | 1,743 | 46 |

Of the 46, 45 appear on reading to rest on an order that the query leaves open, and in one a `name` is described as `text`. We also answer 16 that PostgreSQL refuses,
such as a set inside `CASE`. These were wrong on the way, and are now right or refused:

- A set-returning function in a subquery repeated the rows of grouping sets around it, since the check of how their keys are spelled binds every part once more.
- The groups of [a regular expression](197-regular-expressions.md) that can match in three ways.
- `corr` of a constant was rounding noise, which PostgreSQL 19 turns into NULL. `row_to_json` of a table took the aliases of its columns, which PostgreSQL does not.
- The places of a numeric's logarithm follow PostgreSQL's *estimate* of it, made from eight digits. Those of a whole power changed in version 16, so the source's version decides.

One difference was the source's. With seed 1011 in the English database, PostgreSQL 15 stops a `row_number()` early for one outer row, and then reuses the hashed `DISTINCT` of
that short result for the next. Its own `WITH` query has the rows that its subquery misses. That seed still fails, and we left the test as it is.
