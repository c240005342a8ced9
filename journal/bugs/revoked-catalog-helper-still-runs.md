# A revoked `pg_options_to_table` still runs

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** the fix of [`revoked-function-runs-behind-trim-and-similar-to`](revoked-function-runs-behind-trim-and-similar-to.md), which left it.
- **How it showed:** The source gives `42501`, and a replica answers. By reading, the same goes for `_pg_expandarray`, `_pg_truetypid` and `_pg_truetypmod`. They read
  nothing but their arguments.
- **Cause:** `syntax/expansions.rs` rewrites these calls into plain SQL before any right is checked.
- **Fix:** A role that has lost a function which runs without being named is refused altogether, with `0A000` and the function's name. See [491](../491-revoked-functions-and-closed-schemas.md).
- **Test:** `a_role_that_has_lost_a_function_which_runs_unnamed_is_refused`.
- **Cost:** Such a role can run no query until it is granted the function.
