# A revoked built-in function still runs behind an operator, a cast or PL/pgSQL's EXECUTE

**Open.**

- **Kind:** Security
- **Found by:** reading the fix for revoked built-in functions.
- **How it showed:** With `textcat` revoked, `||` is `42501` on the source and answers on a replica.
- **Cause:** Replicas look only for a call by name in a text.
- **What a fix needs:** The binder must know which of the source's functions each operator and cast stands for, and check those.
- **Test:** `a_revoked_built_in_function_does_not_run_behind_its_operator`, in [postgres_source/roles/in_force.rs](../crates/freshet/tests/e2e/postgres_source/roles/in_force.rs).
- **Cost:** None.
