# A function's parameter named `tableoid` or `"$1"` was taken for something else

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** a model-run test of `d86555c7`.
- **How it showed:** In `SELECT tableoid = 5 FROM orders` the source means the system column, and a replica meant the parameter. One named `"$1"` was taken for the first.
- **Cause:** A replica's tables have no system columns, so no column had the name. And a name and a number were looked up as the same text.
- **Fix:** Both are refused: the first only where a stored table is in sight.
- **Test:** `a_variable_does_not_pass_for_a_system_column_or_a_numbered_parameter` in `tools/e2e/tests/e2e/postgres_source/meaning/functions/rows_and_names.rs`.
- **Cost:** None.
