# A select list was computed for rows that a view hides, and its error quoted them

**Fixed.**

- **Kind:** Security
- **How it showed:** Of a `security_barrier` view with `WHERE tenant = (SELECT …) ORDER BY id`, `SELECT tenant, note::int` failed with the text of
  a hidden row. The same subquery in `FROM` failed where PostgreSQL answers.
- **Cause:** Once a plan is physical, DataFusion moves a projection below a filter or a limit if it has fewer columns, whatever it computes.
  A view's fence holds only for conditions.
- **Fix:** `query/src/engine/projections.rs` covers all that drops rows while that rule runs.
- **Test:** `nothing_is_computed_for_the_rows_that_a_view_or_a_subquery_leaves_out` in `tools/e2e/tests/e2e/postgres_source/rare_queries.rs`.
- **Cost:** a sort with a limit may carry a column that is not needed above it. Not measured.
