# A window's `first_value` is copied for each row, outside the budget

**Open.**

- **How it showed:** `first_value` over a whole partition of 100,000 short rows, of which the first had 10 kB, took a replica to 1,083 MB under
  `--query-memory 256MB`. Only then did it get `53200`.
- **Cause:** [A window's long results are charged](bug-one-session-exceeds-memory.md) only if an aggregate makes them. `first_value`, `last_value` and
  `nth_value` are no aggregates, and can give one long value for every row.
- **What a fix needs:** Their evaluators must be wrapped as the aggregates are (`query/src/engine/watched_window.rs`). That has not been tried.
- **Test:** `a_long_first_value_of_a_large_window_fits` in `crates/freshet/tests/e2e/statement_memory.rs`, marked as expected to fail.
- **Cost:** none, since nothing has changed.
