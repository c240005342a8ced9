# A window's `first_value` was copied for each row, outside the budget

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** `first_value` over a whole partition of 100,000 short rows, of which the first had 10 kB, took a replica to 1,083 MB under
  `--query-memory 256MB`. Only then did it get `53200`.
- **Cause:** [A window's long results were charged](one-session-exceeds-memory.md) only if an aggregate made them. `first_value`, `last_value` and
  `nth_value` are no aggregates, and can give one long value for every row. So can `lag` and `lead`, by their default.
- **Fix:** What their results have beyond their input is charged before they are made (`query/src/engine/copied_values.rs`).
- **Test:** `a_long_first_value_of_a_large_window_fits` in `tools/e2e/tests/e2e/statement_memory.rs`, which failed without the fix.
- **Peak:** 115 MiB for 40,000 rows, and 116 for 160,000, on a primary with 256 MB (244 MiB). Before, 40,000 took 479.
- **Cost:** Over a whole partition, results that do not fit get `53200`. With a frame that ends at the row, the query is begun again with smaller batches, and answered.
  Where a column has values of over 256 bytes, each result is worked out twice.
