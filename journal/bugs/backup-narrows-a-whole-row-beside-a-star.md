# A backup can take later columns out of a whole row, in a view that has a `*` too

**Fixed.**

- **Kind:** Lost data
- **Found by:** undoing a part of [an earlier fix](backup-changes-views-silently.md), which refused ordinary views.
- **How it showed:** `jsonb_agg(customer)` lacks a later column after the load, if the view has a `*` and reads another table with a column called `customer`. Both programs exit with 0.
- **Cause:** The name is taken for that column, since the columns of subqueries and WITH queries are not known where the view is rewritten.
- **Fix:** A backup [replays the growth of tables](../480-a-backup-replays-history.md), and rewrites no view.
- **Test:** `a_column_that_is_named_as_a_table_may_come_through_a_with_query` in `backup.rs`.
- **Cost:** None.
