# Login triggers

- **Topic:** Security

**The problem.** From PostgreSQL 17 an event trigger `ON login` runs in each new session, on standbys too. Replicas [skipped it](bugs/login-trigger-is-silently-skipped.md).
People use one to name a tenant, to set a zone or a path, to keep an account out, and to record logins.

| Option | Verdict |
|---|---|
| Warn in `source check` | The suspended account still gets in |
| Refuse every role while a trigger exists | Safe and short. But a trigger that only records logins does nothing on a standby, and its source could then use no replica at all |
| Ask the source at each login | A replica has no connection to it, and must work while it is away |
| **Run the trigger, and refuse the login if that fails** | Chosen. Replicas have PL/pgSQL, and it refuses what it cannot do |

**What it took.**

- Which triggers fire depends on `event_triggers` and `session_replication_role`, which a role may set. So `defaults.sql` lists them for each role, and they travel
  with the right to log in, within seconds.
- `pg_event_trigger` is not followed in commit order, so the overrides list every function that returns `event_trigger`. Only a login may call one.
- A function could not change a setting, since a statement's context is fixed while it runs. Giving each step a new context would have touched every
  call. So a trigger's changes wait for its end, like any `set_config`, and a step that could tell is refused. An error undoes its block's changes.
- The call runs as a report. A run by row may be begun again, and would then find its own changes waiting.

**Left.** A login that is no role runs no trigger, since the source has no such session. If the decoder's own user sets `event_triggers`, the server's
value is hidden and taken to be `on`. The time that a trigger adds to a login was not measured.
