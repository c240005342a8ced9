# In a report's `WHERE`, a condition with a subquery does not guard the conditions after it

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** a model's look at the third form of [`outer-condition-runs-before-havings-guard`](bug-outer-condition-runs-before-havings-guard.md).
- **How it showed:** `WHERE id > (SELECT 1) AND 10 / (id - 1) > 1` is `22012`.
- **Cause:** `filter` in `bind/unnest.rs` asks all conditions without a subquery first. PostgreSQL takes one that stands alone for a constant.
- **Fix:** The later condition is wrapped in its guard, as in `HAVING`. That hides it from scans, so it is done only in the third plan, which is tried once the
  first two have failed on their data. A report within a function has no third plan, and wraps it at once.
- **What is left:** An equality that may be a join's key is never wrapped, since the join would then try every pair. Nor is any condition of a function's
  report that also has `EXISTS`, `IN` or a correlated subquery. Elsewhere the third plan runs those for at most 1,000 rows, and then the first error stands.
  `CASE` avoids it.
- **Test:** `a_guard_in_where_may_compare_with_a_subquery`. `a_guard_may_compare_with_a_subquery` has `HAVING`.
- **Cost:** Such a query is run again after its false error. Within a function, the wrapped condition serves no index.
