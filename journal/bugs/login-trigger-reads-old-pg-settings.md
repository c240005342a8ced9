# A login trigger finds in `pg_settings` the old value of what it has just set

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of [login triggers](login-trigger-is-silently-skipped.md), which brought it.
- **How it showed:** After `SET application_name = 'x'`, a trigger read `''` from `pg_settings`, where the source reads `x`.
- **Cause:** A trigger's changes wait for its end. `current_setting` refuses a name that is waiting, and `pg_settings` does not seem to ask.
- **Fix:** That reading is refused, as `current_setting` is.
- **Test:** `a_login_trigger_finds_no_old_value_in_pg_settings`.
- **Cost:** Such a trigger keeps its roles out, until it reads first or in a later trigger.
