# A view's column with a revoked function is denied in a subquery whose reader drops it

**Open.**

- **Kind:** False errors and refusals
- **Workaround:** Name only the columns that you need in the subquery.
- **Found by:** the fix of [`unread-column-with-a-revoked-built-in-closes-its-view`](unread-column-with-a-revoked-built-in-closes-its-view.md), which left it.
- **How it showed:** `SELECT id FROM (SELECT * FROM v) s` is `42501` if another column of `v` calls a revoked `md5`. The source answers. So it is with
  `count(*)` of a view that passes the column on, or that has it in a `UNION ALL`.
- **Cause:** The denial is raised wherever the column is named.
- **What a fix needs:** The denial must pass through the outputs of subqueries and of `UNION ALL`, as it does through a view's. It has not been tried.
- **Test:** `a_subquery_may_pass_on_a_revoked_column_that_nothing_reads`, which is expected to fail.
- **Cost:** None, since nothing has changed.
