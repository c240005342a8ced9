# `set_config` to NULL kept the last tenant

**Fixed.**

- **Kind:** Security
- **Found by:** an independent model-run test of rights and row security.
- **How it showed:** `set_config('app.tenant', $1, false)` with NULL did nothing, and the pool's next user read the last one's
  rows.
- **Cause:** The function was taken for strict.
- **Fix:** As in `set_config_by_name`, a NULL value resets the setting, a NULL name is an error, and a NULL third argument is
  false.
- **Test:** `set_config_to_null_resets_the_tenant`.
- **Cost:** None.
