# Everyday reports

A report that was written for PostgreSQL should run unchanged. To learn how far off that was, we wrote
[200 reports](../crates/freshet/tests/reports) over a web shop before looking at what was supported. **76 ran**, and none differed.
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
functions, so that share flatters us. RESULTS
