# An unread column with a revoked built-in function closes its view

**Open.**

- **Kind:** Wrong answers
- **Found by:** the test of revoked built-in functions.
- **How it showed:** `SELECT id FROM v` is `42501` if another column of `v` calls a revoked `md5`. The source answers.
- **Cause:** The call is checked when the view is bound, before unread columns are dropped.
- **What a fix needs:** A denial that follows the column, and is raised wherever that is named. One that was raised only when the
  column is computed [leaked rows](bug-view-drops-its-revoked-sort-key-and-shows-other-rows.md).
- **Test:** `a_views_other_columns_can_be_read_beside_a_revoked_built_in`, in
  [postgres_source/roles/built_ins.rs](../crates/freshet/tests/e2e/postgres_source/roles/built_ins.rs).
- **Cost:** A needless denial.
