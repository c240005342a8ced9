# `set_config` took a row that `LIMIT` dropped

**Fixed.**

- **Kind:** Security
- **Found by:** an independent model-run test of rights and row security.
- **How it showed:** `SELECT set_config(…) FROM tenants ORDER BY … LIMIT 1` returned one tenant, and left the session with
  another. `pg_terminate_backend` there ended every candidate.
- **Cause:** A report computed its select list before the sort and the limit.
- **Fix:** Calls that change a session are computed after both, as `make_sort_input_target` has it. A report that still gives one
  setting different values for different rows is refused.
- **Test:** `set_config_takes_no_row_that_a_limit_drops`.
- **Cost:** In a report, such a call beside `OFFSET` is `0A000`.
