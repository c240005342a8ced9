# A `LATERAL` subquery was refused if only its own subqueries used the tables before it

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** `FROM shares a, LATERAL (SELECT (SELECT max(id) FROM shares WHERE units = a.units)) AS last` was `0A000`, "a query of this shape". So it was with `EXISTS` and `IN`, and at `f6fbb40` too.
- **Cause:** DataFusion's list of a plan's outer columns leaves out those of its subqueries. So the join was taken for an ordinary one, and the column was never given a value.
- **Fix:** The join asks our own list too (`for_each_left_row` in `query/src/bind/join.rs`).
- **Test:** `a_lateral_subquery_uses_the_tables_before_it_only_in_subqueries_of_its_own` in `tools/e2e/tests/e2e/postgres_source/rare_queries.rs`, which fails without the fix.
- **Cost:** None.
