# A setting that a function in an index had changed spoiled the copied values

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** An index's expression had a constant call of a function that set `extra_float_digits`. The replica had `3.14` for `pi()`, and said nothing.
- **Cause:** The planner [computes such a call](planning-a-copy-runs-a-users-function.md), and the rows of that query were printed with what it had set. Later queries were safe, since each ends with a rollback.
- **Fix:** Each query of a copy puts back the settings that print values, after its plan and before its first row (`source/copy/guard.rs`).
- **Test:** `a_setting_that_an_indexs_function_changes_spoils_no_copied_value` in `tools/e2e/tests/e2e/postgres_source/users_code.rs`.
- **Cost:** Eight calls of `set_config` in each query.
