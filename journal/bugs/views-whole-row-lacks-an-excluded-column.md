# A view's whole row lacked an excluded column

**Fixed.**

- **Kind:** Security
- **Found by:** an independent model-run test of rights, row security and exclusions.
- **How it showed:** A view that filters on `to_jsonb(people) ->> 'sealed_by' IS NULL` showed the rows that it hides. One that asks `has_table_privilege` of an excluded table did the same.
- **Cause:** A partial row was refused only in policies and functions, and an excluded table always had no privileges.
- **Fix:** It is `0A000` in views too. A statement that reads tables is told the source's privileges on an excluded one.
- **Test:** `what_is_excluded_does_not_pass_for_absent_in_a_view`, in [postgres_source/roles/in_force.rs](../../tools/e2e/tests/e2e/postgres_source/roles/in_force.rs).
- **Cost:** A view that gives such a whole row is refused, where it gave the other columns. So is a view of any whole row, if the statement names a table with an excluded column before it.
