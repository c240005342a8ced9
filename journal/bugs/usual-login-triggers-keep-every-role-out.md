# A login trigger with `current_time`, `inet_client_addr()` or a write that it catches keeps every role out

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of [login triggers](login-trigger-is-silently-skipped.md), which brought it.
- **How it showed:** A trigger in the form of PostgreSQL's own example, which begins with `current_time`, refuses every login. So does one that logs `inet_client_addr()` or `TG_TAG`, or that catches `read_only_sql_transaction`. `794afb5a` let them in.
- **Cause:** Replicas lack those functions and variables, and no handler may catch the error of a write. A trigger that cannot run refuses its login.
- **Fix:** Replicas have `current_time`, `inet_client_addr()`, `inet_client_port()`, `TG_EVENT` and `TG_TAG`. Within a login a handler may catch `25006`, as on a standby.
- **Test:** `a_login_trigger_that_a_standby_runs_lets_its_roles_in`.
- **Cost:** A `timetz` still has no order. A handler also takes a write to a missing table for `25006`.
