# A revoked `pg_sleep` or `generate_series` ran again

**Fixed.**

- **Kind:** Security
- **Found by:** an independent model-run test of the check of revoked functions at binding, and of the fixes beside it.
- **How it showed:** `SELECT pg_sleep(0.1)` answered, where the source gives `42501`.
- **Cause:** As a query's only source of rows, those two are not bound as calls. This was a regression, and was never released.
- **Fix:** They are checked there too.
- **Test:** `a_revoked_built_in_function_runs_only_for_those_who_keep_it`, in
  [postgres_source/roles/built_ins.rs](../../tools/e2e/tests/e2e/postgres_source/roles/built_ins.rs).
- **Cost:** None.
