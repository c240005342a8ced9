# A report is refused if its view reads a table whose every column is excluded

**Open.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the check of revoked functions at binding, and of the fixes beside it.
- **How it showed:** A view's `count(*)` of such a table is `0A000`.
- **Cause:** No column is left to say that the table's row is not whole, so `check_has_column` refuses the table. This is a
  regression of [the narrower check](bug-json-view-without-the-excluded-column-is-refused.md).
- **What a fix needs:** The binder should note such a table, and refuse only later stars and whole rows.
- **Test:** `a_view_may_count_a_table_whose_every_column_is_excluded`, in
  [postgres_source/roles/plain_use.rs](../crates/freshet/tests/e2e/postgres_source/roles/plain_use.rs).
- **Cost:** A needless refusal.
