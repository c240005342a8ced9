# In a block with a handler, a query is refused for an error in a branch that the source drops

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of [the fix of errors in planning](handler-misses-an-error-of-planning.md), which brought it.
- **How it showed:** `WHERE CASE field WHEN 'id' THEN id = x::int ELSE name = x END` is `0A000` for a `field` of `'name'`. So is `coalesce(a, id + 10 / x)` with an `a` and a zero. The source and `794afb5a` answer.
- **Cause:** `folding.rs` takes only `AND`, `OR` and a `CASE` with no operand for guards. `eval_const_expressions` also drops the arms of the other `CASE`, and what follows a constant in `COALESCE`.
- **Fix:** Those two guard too.
- **Test:** `a_query_beside_a_handler_may_have_a_branch_that_planning_drops`.
- **Cost:** None.
