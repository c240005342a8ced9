# A `USING` column of intervals did not count as its left table's column

**Fixed.** It came with [the fix for hidden precisions](join-using-ignores-a-hidden-precision.md), which stays, since that was a wrong answer.

- **Kind:** Wrong answers
- **How it shows:** `SELECT span, count(*) FROM plans a JOIN plans b USING (span) GROUP BY a.span` is `42803`, and so is `GROUP BY a.id`. `DISTINCT ON (a.span) … ORDER BY span` is `42P10`.
  PostgreSQL answers them. It takes an inner join by an interval, or by an array of intervals, `numeric` or `char`. No answer is wrong, and the query is answered if it names the column in one way throughout.
- **Cause:** The merged column is computed from both sides, to see whether they look different. So it is no longer the same column as the left one.
- **Fix:** A query that fails in one of those two ways, and has such a column, is bound again with the comparison of both sides in the left column's place. So `a.span` too is refused
  where the sides look different, but only in a query that was refused anyway. To know which side PostgreSQL shows, a replica's types would have to hold those precisions.
- **Test:** `a_using_column_of_intervals_is_grouped_under_either_name` in `tools/e2e/tests/e2e/postgres_source/rare_queries.rs`.
