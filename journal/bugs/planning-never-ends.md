# Planning nested scalar subqueries takes exponential time, and cannot be cancelled

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** Forty nested scalar subqueries were never answered. After one such query for each processor, the replica ran
  no report for anybody. Nesting sixty other forms showed four more that take exponential time: a guarded division, a subquery's
  column in two conditions, `stddev` of a subquery, and a row in a list.
- **Cause:** The optimiser ran to its end on threads that all reports share. Neither it nor the binder looked at the cancellation.
- **Fix:** Binding and optimising look at it between rules, and whenever DataFusion asks one of our functions for its type. A
  query that takes over a second to optimise begins again on threads of its own. What doubles at each level is counted, with
  `54001` beyond a bound.
- **Test:** `nested_scalar_subqueries_are_answered_or_refused_and_reports_go_on` and
  `a_query_that_is_hard_to_plan_holds_up_nobody_and_ends_with_its_timeout` in `tools/e2e/tests/e2e/runaways.rs`. Both hang
  without the fix.
- **Cost:** Scalar subqueries nested more than about fifteen deep are refused; up to twenty used to be answered in seconds. A slow
  plan takes a second more. Twenty nested guarded divisions still take minutes, but can be cancelled.
