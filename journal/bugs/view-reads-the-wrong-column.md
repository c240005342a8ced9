# A view read the wrong column just after a migration

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** PostgreSQL prints a view with a list of aliases once a column of a `USING` has been renamed. After `DROP COLUMN, ADD COLUMN` on
  that table, the view gave another column's values for up to two seconds.
- **Cause:** A view's digest (`source/views.sql`) omits unused columns, but aliases go by position. So the old text is run until the next mirror
  arrives.
- **Fix:** The digest has all the columns of each relation that the view reads.
- **Test:** `a_view_with_aliases_keeps_its_column_when_an_unused_one_is_dropped` in `tools/e2e/tests/e2e/postgres_source/passing_states.rs`.
  The view gave 3 for 500.
- **Cost:** After any column of a table is added, dropped or renamed, the views over it wait for the next mirror.
