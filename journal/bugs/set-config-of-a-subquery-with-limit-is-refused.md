# `set_config` of a subquery was refused beside `LIMIT 1`

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the fixes to functions.
- **How it showed:** `SELECT set_config('app.tenant', (SELECT …), false) LIMIT 1` was `0A000`.
- **Cause:** A call that could not be moved after its limit was always refused.
- **Fix:** It is refused only if the limit may drop a row.
- **Test:** `nothing_after_set_config_sees_the_last_tenant`.
- **Cost:** None.
