# A backup can take a later column out of a whole row, if the view uses that name elsewhere

**Fixed.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of backups. No recent fix brought it. It is wider than [the bug that needs a `*`](backup-narrows-a-whole-row-beside-a-star.md).
- **How it showed:** A view has `to_jsonb(customer)`, and reads the column `note` of another table, which also has a column called `customer`. Then the table `customer` gains a `note`. After a backup and a load, the view's JSON lacks it. Both programs exit with 0.
- **Cause:** By reading, `narrow` in `view_queries.rs` narrows a table if a later column's name is used anywhere in the view, and takes the whole row for the other table's column.
- **Fix:** A backup [replays the growth of tables](../480-a-backup-replays-history.md), and rewrites no view.
- **Test:** `a_whole_row_keeps_a_later_column_whose_name_the_view_uses_elsewhere` in `backup.rs`.
- **Cost:** None.
