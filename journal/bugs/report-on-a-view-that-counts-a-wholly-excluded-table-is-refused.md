# A report is refused if its view reads a table whose every column is excluded

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the check of revoked functions at binding, and of the fixes beside it.
- **How it showed:** A view's `count(*)` of such a table is `0A000`.
- **Cause:** No column is left to say that the table's row is not whole, so `check_has_column` refuses the table. This is a
  regression of [the narrower check](json-view-without-the-excluded-column-is-refused.md).
- **Fix:** In a view or a policy, whose stars the source has expanded, the binder notes such a table and refuses only later whole rows. Within a function it is still refused.
- **Test:** `a_view_may_count_a_table_whose_every_column_is_excluded`, in
  [postgres_source/roles/plain_use.rs](../../tools/e2e/tests/e2e/postgres_source/roles/plain_use.rs).
- **Cost:** None.
