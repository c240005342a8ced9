# A backup changed the meaning of two kinds of view

**Fixed.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of the operator's tools.
- **How it showed:** Both programs exited with 0. A view that reads `public.orders` beside a WITH query called `orders` gave (1, 2) before, and (1, 1) after.
  `jsonb_agg(customer)` lost a later column, if the view also read a table with a column called `customer`.
- **Cause:** Both views had a table that had gained columns, and was replaced by a subquery. That left out the schema `public`. And a name was taken for a column,
  and so for no [whole row](backup-narrows-a-view-of-whole-rows.md), if any table of the view had one, in scope or not.
- **Fix:** The subquery names the schema. A name is a column only where a plain table that has one is in scope (`crates/sql/src/system/sure_columns.rs`).
- **Test:** `a_table_that_has_gained_columns_is_not_taken_for_a_with_query` and `a_column_hides_a_whole_row_only_where_it_is_in_scope` in `backup.rs`.
- **Cost:** At first a view with a `*`, whose column came through a subquery, was saved only as a comment. An independent model-run test found nine such, so for those the old guess is back, with [its error](backup-narrows-a-whole-row-beside-a-star.md).
