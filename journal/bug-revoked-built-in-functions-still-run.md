# Revoked built-in functions still ran

**Fixed.**

- **Kind:** Security
- **Found by:** an independent model-run test of rights, row security and exclusions.
- **How it showed:** After `REVOKE EXECUTE ON FUNCTION set_config`, a tenant called it and read another's rows.
- **Cause:** Only the source's own functions had grants on a replica.
- **Fix:** The stream lists the built-in functions that `PUBLIC` has lost. A statement, view, policy or function whose text calls such a name is `0A000` for a role that lacks it. A call through an operator, a cast or PL/pgSQL's `EXECUTE` is not seen.
- **Test:** `a_revoked_built_in_function_runs_only_for_those_who_keep_it`, in [postgres_source/roles/in_force.rs](../crates/freshet/tests/e2e/postgres_source/roles/in_force.rs).
- **Cost:** One more field in the overrides. For a role that has lost a function, each statement is printed and searched, and all overloads of the name are refused.
