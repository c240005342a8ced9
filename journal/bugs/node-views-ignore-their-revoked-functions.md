# `pg_stat_activity` and `pg_settings` ignored their revoked functions

**Fixed.**

- **Kind:** Security
- **Found by:** an independent model-run test of the later fixes to rights and functions.
- **How it showed:** After `REVOKE EXECUTE ON FUNCTION pg_stat_get_activity`, the view was `42501` on the source and answered on a
  replica.
- **Cause:** A node computes those views itself, so they have no text in which the call stands.
- **Fix:** Each names the function that it calls on the source, and that is checked.
- **Test:** `a_revoked_built_in_function_runs_only_for_those_who_keep_it`, in
  [postgres_source/roles/built_ins.rs](../../tools/e2e/tests/e2e/postgres_source/roles/built_ins.rs).
- **Cost:** None.
