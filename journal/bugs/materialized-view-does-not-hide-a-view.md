# A materialized view did not hide a view of its name

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** With `closed.sales` a materialized view, and earlier in `search_path` than the view `public.sales`, the replica answered `sales`
  from the view.
- **Cause:** `source/namesakes.sql` reports a name only if one of those that have it is a table.
- **Fix:** Views count too, so the name is `42P01`, with a hint.
- **Test:** `a_materialized_view_hides_a_view_of_its_name` in
  `tools/e2e/tests/e2e/postgres_source/source_definitions.rs`. Without the fix the replica gave 15 for 10.
- **Cost:** none known
- **Attack:** A second reader read the change and ran its test. Nothing came of it.
