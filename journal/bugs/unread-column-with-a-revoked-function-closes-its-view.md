# A view's unread column needs the right to its function

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run check of the promises.
- **How it showed:** `SELECT id FROM costs` is `42501` where another column calls a `STABLE` function that the reader may not run. The source answers.
- **Cause:** `check_execute` ran as the view was bound, before unread columns are dropped.
- **Fix:** the denial follows the column, [as for a built-in function](unread-column-with-a-revoked-built-in-closes-its-view.md). A `VOLATILE` call is still
  denied at once, since the source keeps it.
- **Test:** `a_views_other_columns_can_be_read_beside_a_revoked_function`.
- **Cost:** a subquery or another view that names the column is still denied, even if nothing reads it there.
