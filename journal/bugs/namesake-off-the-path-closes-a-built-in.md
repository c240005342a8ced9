# A function outside the search path closed its built-in namesake

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** the test of revoked built-in functions.
- **How it showed:** With `api.version()` on the source, `SELECT version()` was `0A000`, though `api` is not in the path.
- **Cause:** The call was weighed against an empty list of rivals, and found to be in doubt.
- **Fix:** With no rival in the path, it means the built-in function.
- **Test:** `a_revoked_built_in_function_runs_only_for_those_who_keep_it`, in
  [postgres_source/roles/built_ins.rs](../../tools/e2e/tests/e2e/postgres_source/roles/built_ins.rs).
- **Cost:** None.
