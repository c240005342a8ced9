# Kernels that may give up, on numerics that stay bytes

- **Topic:** SQL

**The problem.** With every column cached, TPC-H at scale 1 took 3.2 times DuckDB's time. Q1 took 773 ms against 45, and Q13 792 against 132.
Every expression went through the row evaluator: a `Value` for each operand, a new `String` for each row's copy of a `LIKE` pattern, and a
12-byte key for each numeric that was compared. All figures here are from four cores of one machine, whose runs differ by about a tenth.

**How to hold a numeric.** Three ways were weighed, and only the last was built.

| | For | Against |
|---|---|---|
| `Int64` or `Decimal128` where the column declares a scale | Arrow's own kernels | Any column may hold NaN. A `CASE` or a quotient has a scale for each value, so the binder needs two kinds of numeric and casts between them |
| Binary views | Fixed width, so filters copy them cheaply | Without `unsafe`, each new array is validated value by value |
| The bytes that we had, read at a stride of ten | No change to the binder, the scans or the spills | Each kernel converts in and out, and a filter copies them as it does text |

Converting costs a fifth of Q1, and little elsewhere. An array whose values differ in scale, or pass 64 bits, is not "narrow" and takes the old way.

**A kernel has no errors.** On an overflow, a zero divisor or anything unusual it gives up, and the evaluator does that batch. So PostgreSQL's
rules are still written once. The tests ask each expression of a whole table and of one row at a time, and compare.

- *Comparisons with a constant* become bounds on the digits, found by binary search with the keys' own order. That happens after the optimiser, which
  must see the comparison, and so common subexpressions are now set apart last.
- *Functions of a day* (`extract`, `date_trunc`, `to_char`, casts) have no kernel each. Their results are remembered by day.
- *`LIKE`* searches all of a batch's text at once for its first piece. Patterns with `_` still go row by row.
- *Few groups* are numbered by a small table of our own, which hands over to DataFusion at 4,096.

| ms, columns cached | Before | With kernels |
|---|--:|--:|
| Q1 | 773 | 166 |
| Q13 | 792 | 77 |
| Q9 | 436 | 344 |
| Q6 | 60 | 63 |

Q6 was a wrong guess. We took its time for the making of keys, and it stayed in the filter until scans learned to sift. On segments, the table of
few groups took Q1 from 216 ms to 177 and 186.

**What gained nothing,** as geometric means over DuckDB's time, beside 1.35 and 1.44 with nothing changed: batches of 8,192 rows (1.36) and
16,384 (1.45); a join's keys in an array down to a density of 3% (1.45), of 0.5% (1.63), or up to a span of 262,144 (1.48); sifting in the scan even
when nearly all rows pass (1.48).

**What is left.** Q1 still takes about four times DuckDB's time, in many small parts: reading, the filter's copy, conversions, sums. Planning takes 3 to 19 ms,
measured on tables of twenty rows, and no one step of it stands out.
