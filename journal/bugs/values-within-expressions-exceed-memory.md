# Long values that are computed within an expression take a node over its budget

**Open.**

- **Kind:** Memory and delay
- **How it shows:** `SELECT max(length(repeat(s, 34))) FROM t WHERE length(s) > 1`, over 5,000 rows of 900 bytes, takes a replica with 160 MB in all over that.
  Since [the new operators](../350-operators-that-spill.md) it does so only in some runs: one of four, at 170 MB. Which change lowered the peak was not traced.
- **Cause:** A function is worked out for a whole batch, of up to 4,096 rows. [Only the columns of a select list](rows-computed-in-whole-batches-exceed-memory.md) are weighed: not the argument of another function or of an aggregate,
  nor a part of a condition. Such an array is refused only at 128 MB, whatever the budget.
- **What a fix needs:** A function that makes a heavy array must ask for smaller batches as a scan does, and once rows have been given, the whole expression must be worked out in slices. It was not tried.
- **Way around:** Leave 128 MB to spare for each such query.
- **Test:** `long_values_that_are_computed_within_an_expression_fit` in `tools/e2e/tests/e2e/statement_memory.rs`, which is expected to fail.
