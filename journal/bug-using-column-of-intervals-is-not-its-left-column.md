# A `USING` column of intervals does not count as its left table's column

**Open.** It came with [the fix for hidden precisions](bug-join-using-ignores-a-hidden-precision.md), which stays, since that was a wrong answer.

- **How it shows:** `SELECT span, count(*) FROM plans a JOIN plans b USING (span) GROUP BY a.span` is `42803`, and so is `GROUP BY a.id`. `DISTINCT ON (a.span) … ORDER BY span` is `42P10`.
  PostgreSQL answers them. It takes an inner join by an interval, or by an array of intervals, `numeric` or `char`. No answer is wrong, and the query is answered if it names the column in one way throughout.
- **Cause:** The merged column is computed from both sides, to see whether they look different. So it is no longer the same column as the left one.
- **What a fix needs:** A replica's types must hold the precision of an interval and of an array's elements, so that it knows which side PostgreSQL shows. That has not been tried.
  A smaller way was weighed, and not built: to put the comparison of both sides in the left column's place. Then `a.span` too would be refused where they look different, and naming the table is the way around that refusal.
- **Test:** `a_using_column_of_intervals_is_grouped_under_either_name` in `crates/freshet/tests/e2e/postgres_source/rare_queries.rs` is marked as expected to fail.
