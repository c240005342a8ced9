# A login trigger with `current_time`, `inet_client_addr()` or a write that it catches keeps every role out

**Open.**

- **Kind:** Clients and tools
- **Workaround:** Begin the trigger's body with `IF pg_is_in_recovery() THEN RETURN; END IF`, if it decides nothing, and declare no such value before that.
- **Found by:** an independent model-run test of [login triggers](login-trigger-is-silently-skipped.md), which brought it.
- **How it showed:** A trigger in the form of PostgreSQL's own example, which begins with `current_time`, refuses every login. So does one that logs `inet_client_addr()` or `TG_TAG`, or that catches `read_only_sql_transaction`. `794afb5a` let them in.
- **Cause:** Replicas lack those functions and variables, and no handler may catch the error of a write. A trigger that cannot run refuses its login.
- **What a fix needs:** The two functions and the two variables, and a handler that may catch `25006` in a trigger, as on a standby. It has not been tried.
- **Test:** `a_login_trigger_that_a_standby_runs_lets_its_roles_in`, which is expected to fail.
- **Cost:** The earlier fix stays, since a skipped trigger lets a suspended account in.
