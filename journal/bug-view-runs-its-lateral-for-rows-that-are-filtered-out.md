# A view's function in `FROM` can fail for rows that a report filters out

**Open.**

- **Kind:** Wrong answers
- **Found by:** An independent model-run test of SQL's answers.
- **How it showed:** `22023` for rows that the query did not ask for.
- **Cause:** `guard_laterals` gives the function's input only its own query's `WHERE`.
- **What a fix needs:** Conditions must pass through the view's projection to both copies of the table. No fix has been tried yet.
- **Test:** `a_guard_may_stand_outside_a_view` in `crates/freshet/tests/e2e/postgres_source/forms/guards.rs`, which is expected to fail.
- **Cost:** None, since nothing has changed.
