# A join beside a lateral saw a table that is out of scope

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** An independent model-run test of SQL's answers.
- **How it showed:** A bare name in an `ON` meant an earlier item of `FROM`, and on the source the outer query's column.
- **Cause:** A whole chain of joins was bound with the earlier tables in sight, if any part of it was lateral.
- **Fix:** Conditions and the other parts are bound with those tables hidden.
- **Test:** `only_the_lateral_parts_of_a_join_see_the_tables_before_it` in `tools/e2e/tests/e2e/postgres_source/forms/scopes.rs`.
- **Cost:** None that was measured.
