# A CASE with a dozen branches of subqueries was refused

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** Over a join of three tables, twelve branches of `WHEN EXISTS (…) THEN (SELECT …)` were `54001`, and so was a `coalesce` of 19 subqueries over one.
  Before [guards](guarded-expressions-fail.md) there could be 31 and 124.
- **Cause:** A subquery that another guards has a copy of that one's plan, and all copies count towards the 500 tables.
- **Fix:** A query that is refused after such a copy is bound again without any, as one already was whose subquery had been moved.
- **Test:** `a_case_has_twenty_branches_with_subqueries` in `tools/e2e/tests/e2e/postgres_source/rare_queries.rs`, which failed without the fix.
- **Cost:** Such a query is bound twice, and its subqueries do not guard each other. If one then fails, it has [a second plan](column-of-a-view-fails-for-a-row-that-is-dropped.md).
