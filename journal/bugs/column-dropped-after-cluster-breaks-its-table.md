# A column that was dropped after `CLUSTER` broke its table

**Fixed.**

- **Kind:** Lost data
- **Found by:** an outside case on real processes.
- **How it showed:** One migration clustered a table, updated it and dropped a column with a long default. Replicas could no longer read the table.
- **Cause:** The rewrite put the default out of line, so the update left it "as before", and no earlier version on a replica had it. Only the columns that remained were checked for that.
- **Fix:** Such a table is copied, with either front end.
- **Test:** `untold_changes::a_column_that_is_dropped_after_a_rewrite_has_toasted_its_default_leaves_its_table_whole`.
- **Cost:** A copy, for a rewrite, an update and a drop in one transaction.
