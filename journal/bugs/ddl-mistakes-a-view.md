# `DROP TABLE … CASCADE` dropped a view that never read the table, and `ALTER TABLE` accepted a view

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** a view whose `WITH` query was named `recent` went with the table `recent`. After `ALTER TABLE
  a_view ADD COLUMN`, the catalog listed a column that the view did not give.
- **Cause:** every relation's name in a view was taken for a table's, and `ALTER TABLE` did not check the kind.
- **Fix:** the search for what a view reads follows the scopes of `WITH`. `ALTER TABLE` of a view is `42809`.
- **Test:** `ddl_takes_neither_a_with_query_nor_a_view_for_a_table` in `tools/e2e/tests/e2e/own_sql.rs`, which failed
  without the fix.
- **Cost:** none known.
- **Attack:** Nested, quoted and shadowing `WITH` names agreed with PostgreSQL. Renaming a view with `ALTER TABLE`, which PostgreSQL
  allows, was refused before and still is.
