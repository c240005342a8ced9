# Revoked built-in functions still ran

**Fixed.**

- **Kind:** Security
- **Found by:** an independent model-run test of rights, row security and exclusions.
- **How it showed:** After `REVOKE EXECUTE ON FUNCTION set_config`, a tenant called it and read another's rows.
- **Cause:** Only the source's own functions had grants on a replica.
- **Fix:** The stream lists the built-in functions that `PUBLIC` has lost. Replicas first searched texts for their names, and now [check each call where it is bound](revoked-set-config-still-changes-the-tenant.md).
- **Test:** `a_revoked_built_in_function_runs_only_for_those_who_keep_it`, in [postgres_source/roles/built_ins.rs](../../tools/e2e/tests/e2e/postgres_source/roles/built_ins.rs).
- **Cost:** One more field in the overrides.
