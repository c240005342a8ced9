# After an upgrade from 0.1.0, a view read a new system view in place of the user's table

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the operator's tools.
- **How it showed:** A view of a table called `freshet_partitions` counted other rows, with no error.
- **Cause:** A name in a view was looked up among the system's tables first, whatever it had meant.
- **Fix:** In a view of format 7, each table that it read gets its schema. A new query must name the schema itself, as on PostgreSQL.
- **Test:** `a_view_of_format_7_still_reads_a_table_whose_name_a_system_view_has_taken` in `sql/src/system/old_views.rs`.
- **Cost:** None.
