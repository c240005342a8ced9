# A recursion that joined a view with a subquery was refused

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** `WITH RECURSIVE r … FROM r JOIN notes ON …` got `0A000`, in DataFusion's words, if the view `notes` had a correlated subquery in its
  select list. It came in with [the postponing of subqueries](subquery-fails-for-a-row-that-is-dropped.md).
- **Cause:** The subquery was moved above the join, and so had a copy of it. A recursion's last step cannot be read twice. That is found only
  after binding, too late for the query to be bound again.
- **Fix:** No subquery is moved above a join that reads a recursion's last step (`query/src/bind/postpone.rs`).
- **Test:** `a_recursion_joins_a_view_that_has_a_subquery` in `tools/e2e/tests/e2e/postgres_source/rare_queries.rs`.
- **Cost:** Such a subquery is again computed for rows that the join drops.
