# A login trigger was skipped, so a tenant saw other rows and a suspended account got in

**Fixed.**

- **Kind:** Security
- **Found by:** a model-run comparison of `794afb5a` with its source.
- **How it showed:** A trigger that names the tenant for row security gave 2 invoices on the source, and 0 on a replica. One that raises for a suspended account did not keep it out.
- **Cause:** Nothing read `pg_event_trigger`. From PostgreSQL 17 such a trigger runs on standbys too.
- **Fix:** A replica runs the triggers, and refuses the login if it cannot. See [490](../490-login-triggers.md).
- **Test:** `a_login_trigger_gives_a_session_its_settings_or_keeps_it_out` and `a_login_whose_trigger_cannot_run_is_refused`.
- **Cost:** One small report for each trigger at each login.
