# A revoked `pg_options_to_table` still runs

**Open.**

- **Kind:** Wrong answers
- **Found by:** the fix of [`revoked-function-runs-behind-trim-and-similar-to`](revoked-function-runs-behind-trim-and-similar-to.md), which left it.
- **How it showed:** The source gives `42501`, and a replica answers. By reading, the same goes for `_pg_expandarray`, `_pg_truetypid` and `_pg_truetypmod`. They read
  nothing but their arguments.
- **Cause:** `syntax/expansions.rs` rewrites these calls into plain SQL before any right is checked.
- **What a fix needs:** The rewritten text must keep a trace of the call. It has not been tried.
- **Test:** `a_revoked_helper_of_the_catalog_does_not_run`, which is expected to fail.
- **Cost:** None, since nothing has changed.
