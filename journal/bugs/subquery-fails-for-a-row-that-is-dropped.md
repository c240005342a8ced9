# A subquery fails for a row that a later step drops

**Open.**

- **Kind:** False errors and refusals
- **Workaround:** Guard the subquery with `CASE`.
- **How it showed:** `SELECT (SELECT 100 / units) FROM shares ORDER BY id LIMIT 3` failed with `22012` for the tenth row. So did such a subquery for a
  row that an outer query's `WHERE` or join removes. One that stands alone failed even if there was no row. PostgreSQL answers all of these.
  No answer is wrong, but the error blames the data.
- **Cause:** A correlated subquery is a join, which is made for all the rows that reach its own query's level and pass [its guards](guarded-expressions-fail.md).
- **Mended so far:** A subquery in a select list is moved above the conditions, limits and joins that do not use it (`query/src/bind/postpone.rs`). One that
  stands alone there fails only when a row reads it. A query that fails all the same gets [a second plan](column-of-a-view-fails-for-a-row-that-is-dropped.md),
  in which a failure is a value. That reaches into `WITH` queries, unions, fenced views and outer joins.
  It reaches a key that the subquery looks up, too (`WHERE other.id = note::int`), if an aggregate or the check for a single row comes next: the outer value then matches nothing, and gets one row in doubt.
  Of 857 random queries with such keys, 200 were answered, where 2 of 462 had been. Each answer was PostgreSQL's, whichever of five values stood in there for a failure.
  A [short query](../283-from-as-a-tree.md) runs a subquery only for the rows that reach it, so only reports still have the bug.
  A long answer is [held back, or begins again on the second plan](../349-holding-an-answer-back.md), before any row is sent.
  If that fails too, [a third plan](../420-a-third-plan.md) runs each correlated subquery of an expression once for each outer row.
  An outer condition with no subquery of its own [reaches the tables before a `LATERAL`](view-runs-its-lateral-for-rows-that-are-filtered-out.md).
- **What is left:** There is no third plan for `LATERAL`, in a function or a write, past 1,000 runs, or for a subquery that is volatile or shares rows with the query around it. There the second plan
  fails at once in any other join's key, as under a subquery's `LIMIT` or `GROUP BY`, in a key of a sort, a group or a window, the subquery of an `EXISTS` or `IN` in `WHERE`, and a
  value that a further subquery uses. So does the condition of a subquery with a `LIMIT` in a fenced view. A write's query holds no rows back. A query that [acts](second-plan-acts-twice.md) has no second plan.
- **What a fix needs:** To carry failures in the first plan would compute every expression twice, and hide it from the planner.
  A key that has failed must match every row. One row of NULLs can stand for those only until a step looks at its columns, as a sort, a group or a further join does.
  Beyond that the join would have to try each pair, so a large query that really fails would run for hours instead.
- **Test:** `a_key_that_a_subquery_looks_up_fails_only_where_its_result_is_read`, `a_subquery_is_not_computed_for_rows_that_a_later_step_removes` and `a_subquery_is_not_computed_for_rows_that_an_outer_join_or_the_reader_of_a_with_query_removes`
  in `tools/e2e/tests/e2e/postgres_source/rare_queries.rs` show what is mended.
  So does `a_column_of_a_long_answer_is_not_computed_for_a_dropped_row`. `a_key_of_a_subquery_is_not_computed_for_a_dropped_row` has the third plan.
  `a_key_of_a_lateral_subquery_is_not_computed_for_a_dropped_row` is marked as expected to fail.
- **Cost:** The joins and conditions that a subquery is moved above are computed once more for it, and the rows of a limit are kept. Not measured.
