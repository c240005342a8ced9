# A backup can take later columns out of a whole row, in a view that has a `*` too

**Open.**

- **Kind:** Lost data
- **Workaround:** Give the table an alias in the view that no column has as its name.
- **Found by:** undoing a part of [an earlier fix](backup-changes-views-silently.md), which refused ordinary views.
- **How it showed:** `jsonb_agg(customer)` lacks a later column after the load, if the view has a `*` and reads another table with a column called `customer`. Both programs exit with 0.
- **Cause:** The name is taken for that column, since the columns of subqueries and WITH queries are not known where the view is rewritten.
- **What a fix needs:** Those columns in `sure_columns.rs`. Saving every such view as a comment was tried, and lost views that used to be saved.
- **Test:** `a_column_that_is_named_as_a_table_may_come_through_a_with_query` in `backup.rs`, whose last step is expected to fail.
- **Cost:** None.
