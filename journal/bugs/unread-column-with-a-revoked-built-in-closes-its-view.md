# An unread column with a revoked built-in function closes its view

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** the test of revoked built-in functions.
- **How it showed:** `SELECT id FROM v` is `42501` if another column of `v` calls a revoked `md5`. The source answers.
- **Cause:** The call was checked when the view was bound, before unread columns are dropped.
- **Fix:** If an output of a view's own `SELECT` is denied, it is bound again only for its type. It becomes a NULL that carries the denial, as a column without a
  grant does, so whatever names it fails. The denial is raised at once if the view sorts, groups or removes duplicates by the column, or if that is volatile,
  returns a set or has a subquery.
- **What failed:** A denial that was raised only when the column is computed [leaked rows](view-drops-its-revoked-sort-key-and-shows-other-rows.md).
- **Test:** `a_views_other_columns_can_be_read_beside_a_revoked_function`.
- **Cost:** `SELECT id FROM (SELECT * FROM v) s` names the column, and so is still denied, as is a view with `UNION ALL`. The source answers those.
