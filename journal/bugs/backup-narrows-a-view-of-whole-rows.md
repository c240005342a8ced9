# A backup took the later columns out of a view of whole rows

**Fixed.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of the operator's tools.
- **How it showed:** `to_jsonb(orders)` gave `{"id": 1, "total": 7}` before the backup, and `{"id": 1}` after.
- **Cause:** A table that had gained columns was replaced by a subquery of its earlier ones, which is right for `*` and not for a whole row.
- **Fix:** A table whose whole row is used is left as it is. If the view also has a `*`, a natural join or a name that a later column could capture, it is saved as a comment. The first fix took another table's column for a whole row (`backup-drops-a-view-with-a-column-named-as-a-table`), and overlooked a join's list of aliases (`backup-changes-a-view-with-an-alias-named-as-a-table`), which now makes it a comment too.
- **Test:** `a_view_of_whole_rows_keeps_their_later_columns` in `backup.rs`.
- **Cost:** None.
