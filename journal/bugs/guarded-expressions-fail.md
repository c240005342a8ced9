# Guarded expressions failed, with an error that blamed the data

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** `CASE WHEN jsonb_typeof(tags) = 'array' THEN (SELECT count(*) FROM jsonb_array_elements(tags)) END` failed for the rows that it
  leaves out. So did a `FILTER` with `OVER` or `DISTINCT`, a later argument of `coalesce`, and a `LATERAL` subquery for rows that `WHERE` removes.
- **Cause:** In `query/src/bind`, a subquery was computed for all outer rows, and an aggregate's argument before its filter. Only some of the functions
  that can fail were known to.
- **Fix:** `bind/guards.rs` takes everything to be able to fail, but for a short list. Such an argument of `coalesce` or of a filtered aggregate becomes a
  branch of a `CASE`. A correlated subquery's domain has only the rows that its guards let through, behind a limit that no condition passes. One that
  stands alone still runs first, but its error is kept until a row asks for its value (`functions/deferred.rs`).
- **Test:** `an_expression_is_not_computed_for_the_rows_that_its_guard_leaves_out` and `every_kind_of_guard_holds_for_every_kind_of_subquery_and_aggregate`
  in `tools/e2e/tests/e2e/postgres_source/rare_queries.rs`. Both failed without the fix. `report_subqueries.slt` had expected `21000` of us alone, and now has PostgreSQL's rows.
- **Cost:** a guard is asked twice, and a `CASE` is slower than the plain form; neither was measured. [docs/sql.md](../../docs/sql.md#where-reports-differ-from-postgresql)
  has the guards that still do not hold. So that plans do not double, a subquery's result guards another only while the plan around them has at most 24 tables.
