# After an upgrade from format 8, a view read `pg_cursors` in place of the user's table

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the operator's tools.
- **How it showed:** A view of the user's table `pg_cursors` gave its row before the upgrade, and none after.
- **Cause:** [The earlier fix](upgrade-hides-a-table-behind-a-new-system-view.md) was only for views of format 7.
- **Fix:** A view lists one read for each name that was no system table's. If fewer such names remain, its tables get their schemas. That holds for any later system table too.
- **Test:** `so_does_a_later_view_unless_it_meant_the_system_view` in `sql/src/system/old_views.rs`.
- **Cost:** None.
