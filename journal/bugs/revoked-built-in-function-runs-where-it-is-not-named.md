# A revoked built-in function still ran behind an operator, a cast or PL/pgSQL's EXECUTE

**Fixed.**

- **Kind:** Security
- **Found by:** reading the fix for revoked built-in functions.
- **How it showed:** With `textcat` revoked, `||` was `42501` on the source and answered on a replica.
- **Cause:** Replicas looked only for a call by name in a text.
- **Fix:** The decoder also lists the operators and casts of each revoked function, with their types, for [the check at
  binding](revoked-set-config-still-changes-the-tenant.md). Whatever may mean one is `0A000`.
- **Test:** `a_role_that_has_lost_a_function_which_runs_unnamed_is_refused`, in
  [postgres_source/roles/built_ins.rs](../../tools/e2e/tests/e2e/postgres_source/roles/built_ins.rs).
- **Cost:** An operator is also refused for operands that merely convert to the revoked one's. A built-in function that calls
  another is not looked into.
