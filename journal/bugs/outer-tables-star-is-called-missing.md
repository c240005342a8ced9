# An outer table's `*` in a subquery is `42P01`

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the fixes of rights.
- **How it showed:** `SELECT s.* FROM t, LATERAL (SELECT t.*) s` fails, and the source answers.
- **Cause:** a qualified star was looked up only among the subquery's own tables.
- **Fix:** it means the nearest table of its name, as a qualified column does, with the same checks of grants and of excluded columns.
- **Test:** `a_subquery_can_select_an_outer_tables_star`, and for the grants `a_denied_name_is_refused_even_where_it_is_not_read`.
- **What failed:** at first, a join that has an alias and no columns did not hide the outer table, as an independent model-run test found
  (`a_join_with_no_columns_hides_an_outer_tables_star`).
- **Cost:** none. The star of a table with no columns is still `42P01`.
