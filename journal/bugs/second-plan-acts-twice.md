# A second plan ran a query again that had already acted

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** A query ended a session with `pg_terminate_backend`, and then failed for a row that it drops. [Its second plan](column-of-a-view-fails-for-a-row-that-is-dropped.md)
  no longer found that session in `pg_stat_activity`, and answered that it had ended none.
- **Cause:** Any query could have a second plan.
- **Fix:** One that calls `pg_terminate_backend`, `pg_cancel_backend` or `set_config` has none. The other volatile functions leave no trace.
- **Test:** `a_query_that_ends_a_session_does_not_run_again_without_it` in `tools/e2e/tests/e2e/postgres_source/rare_queries.rs`, which failed without the fix.
- **Cost:** Such a query gets its error, as it did before there were second plans.
