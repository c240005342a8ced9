# A subquery failed for a row that a later step drops

**Open.**

- **How it showed:** `SELECT (SELECT 100 / units) FROM shares ORDER BY id LIMIT 3` fails with `22012` for the tenth row. So does such a subquery for a
  row that an outer query's `WHERE` removes, or under a guard in an outer join's `ON` that uses the other side. One that stands alone fails even
  if there is no row. PostgreSQL answers all of these. No answer is wrong, but the error blames the data.
- **Cause:** A correlated subquery is a join, which is made for all the rows that reach its own query's level and pass [its guards](bug-guarded-expressions-fail.md).
- **What a fix needs:** The failure must be a value of that join, for one outer row, and be raised where it is read. That has not been tried.
- **Test:** `a_subquery_is_not_computed_for_rows_that_a_later_step_removes` in `crates/freshet/tests/e2e/postgres_source/rare_queries.rs`, marked as expected to fail.
- **Cost:** none, since nothing has changed.
