# A leading `set_config` reached an aggregate too early

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the fixes to functions.
- **How it showed:** `SELECT set_config(…), max((SELECT … FROM docs))` read under the new value, and the source under the old.
- **Cause:** PostgreSQL computes an aggregate's arguments before the select list.
- **Fix:** No call is in force from the start if another item has a call around a subquery or a call.
- **Test:** `nothing_after_set_config_sees_the_last_tenant`.
- **Cost:** Such a statement is `0A000` if it reads the setting.
