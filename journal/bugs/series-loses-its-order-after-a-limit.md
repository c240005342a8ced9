# The rows that a `LIMIT` took of a series came in another order

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** `SELECT g, (SELECT count(*) FROM shares WHERE id = g + 1) FROM generate_series(20, 1, -1) g LIMIT 5` gave 16 to 20, where PostgreSQL gives 20 to 16. So it did at `f6fbb40`.
- **Cause:** A subquery that can fail is computed after the limit, and its join shuffles the rows. They were sorted again only if the query had an `ORDER BY`. [The fix for the other subqueries](series-loses-its-order-beside-a-subquery.md) looks only beneath a limit.
- **Fix:** Rows that have an order of their own are numbered as they leave that limit, and sorted by that afterwards (`query/src/bind/postpone.rs`).
- **Test:** `a_series_keeps_its_order_where_a_subquery_is_computed_after_the_limit` in `tools/e2e/tests/e2e/postgres_source/rare_queries.rs`, which fails without the fix.
- **Cost:** Those rows are sorted. Not measured.
