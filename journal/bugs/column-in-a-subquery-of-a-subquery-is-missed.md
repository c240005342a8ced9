# An outer column that only a subquery's subquery used was overlooked

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** `SELECT (SELECT sum((SELECT (SELECT a.x))) FROM b) FROM a` gave a row for each of `a`. In PostgreSQL that `sum` belongs to the outer
  query, and gives one row. Such a subquery in an outer join's `ON` was refused, at times in DataFusion's words.
- **Cause:** DataFusion's list of a subquery's outer columns leaves out those of the subqueries within it.
- **Fix:** `columns_used` in `query/src/bind/scope.rs` looks at every depth. That `sum` is now refused, like any aggregate of an outer query's column.
- **Test:** `a_subquery_uses_the_columns_that_its_own_subqueries_use` in `tools/e2e/tests/e2e/postgres_source/rare_queries.rs`.
- **Cost:** none known
