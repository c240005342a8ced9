# A view dropped its revoked sort key, and showed other rows

**Fixed.**

- **Kind:** Security
- **Found by:** an independent model-run test of the check of revoked functions at binding, and of the fixes beside it.
- **How it showed:** With `md5` revoked, a view or a policy with `ORDER BY md5(x) LIMIT 1` gave a row that it hides on the source.
- **Cause:** The denial was put off until the key is computed. It depends on no row, so the sort dropped it as a constant. This
  was a regression, and was never released.
- **Fix:** A denial is put off only in the catalog's own views. Listing the clauses in which that is safe was rejected, since an
  outer view can sort by the column too.
- **Test:** `a_revoked_built_in_function_runs_only_for_those_who_keep_it`, in
  [postgres_source/roles/built_ins.rs](../../tools/e2e/tests/e2e/postgres_source/roles/built_ins.rs).
- **Cost:** [An unread column closes a user's view](unread-column-with-a-revoked-built-in-closes-its-view.md).
