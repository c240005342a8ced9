# A subquery fails for a row that a later step drops

**Open.**

- **How it showed:** `SELECT (SELECT 100 / units) FROM shares ORDER BY id LIMIT 3` failed with `22012` for the tenth row. So did such a subquery for a
  row that an outer query's `WHERE` or join removes. One that stands alone failed even if there was no row. PostgreSQL answers all of these.
  No answer is wrong, but the error blames the data.
- **Cause:** A correlated subquery is a join, which is made for all the rows that reach its own query's level and pass [its guards](bug-guarded-expressions-fail.md).
- **Mended so far:** A subquery in a select list is moved above the conditions, limits and joins that do not use it (`query/src/bind/postpone.rs`). One that
  stands alone there fails only when a row reads it.
- **What is left:** It is not moved out of a `WITH` query, a `UNION`, a fenced view, another correlated subquery, or the side of an outer join that may be
  filled with NULLs. Nor is it moved past an expression that uses it, or in a query that would then be too large. A guard in an outer join's `ON` that
  uses the other side does not hold for it.
- **What a fix needs:** The failure must be a value of that join, for one outer row, and be raised where it is read. That has not been tried.
- **Test:** `a_subquery_is_not_computed_for_rows_that_a_later_step_removes` in `crates/freshet/tests/e2e/postgres_source/rare_queries.rs` shows what is mended.
  `a_subquery_is_not_computed_for_rows_that_an_outer_join_or_the_reader_of_a_with_query_removes` is marked as expected to fail.
- **Cost:** The joins and conditions that a subquery is moved above are computed once more for it, and the rows of a limit are kept. Not measured.
