# An aggregate of an outer column that its function ignores was over the wrong rows

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** a model-run test of `d86555c7`.
- **How it showed:** `SELECT (SELECT sum(one(o.id))) FROM orders o` gave 1 for each order. The source sums over the orders, and gives one row.
- **Cause:** The level of an aggregate was told from its bound arguments, and inlining had dropped the column.
- **Fix:** It is also told from the call as written, and refused as any aggregate of only an outer query's columns is.
- **Test:** `an_aggregate_is_over_the_rows_of_the_column_that_its_function_ignores` in `tools/e2e/tests/e2e/postgres_source/meaning/functions/rows_and_names.rs`.
- **Cost:** None.
