# A JSON view was refused for an excluded column that it does not use

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the later fixes to rights and functions.
- **How it showed:** `json_agg` of a subquery's rows or of another table's, and `count(p.*)`, were `0A000` in a view.
- **Cause:** The check asked whether any table so far has an excluded column.
- **Fix:** Each column knows whether its own table has one. `count` of a row needs no column.
- **Test:** `a_view_may_use_any_whole_row_that_lacks_no_excluded_column`, in
  [postgres_source/roles/plain_use.rs](../../tools/e2e/tests/e2e/postgres_source/roles/plain_use.rs).
- **Cost:** Such a view is run as a report.
