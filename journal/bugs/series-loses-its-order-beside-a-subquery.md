# A `LIMIT` took any rows of a series or of `VALUES` beside a correlated subquery

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** `SELECT g FROM generate_series(20, 1, -1) g WHERE (SELECT count(*) FROM shares WHERE id = g) >= 0 LIMIT 3` gave 12, 13 and 14, where PostgreSQL gives 20, 19 and 18.
  Within a correlated subquery, so did a limit whose rows were then listed, or that had a subquery beneath or above it. Of 452 random queries of those forms, 24 were wrong.
- **Cause:** The subquery becomes a join, which shuffles the rows. They were numbered only for a correlated limit, and so late that they might by then be shared, or numbered for an aggregate, and no longer look like a series.
- **Fix:** A correlated limit sorts such rows by their places as soon as it is bound. Any other does once they have been joined to a subquery's outer values (`query/src/bind/places.rs`).
  The plain `EXISTS` and `IN` of a `WHERE` are left alone: PostgreSQL makes joins of them too, and their rows may have no end.
- **Test:** `a_series_keeps_its_order_under_a_limit_beside_correlated_subqueries` in `tools/e2e/tests/e2e/postgres_source/rare_queries.rs`, which fails without the fix.
  Of 662 of the random queries, one differs now. There PostgreSQL 15 reuses a `WITH` query's rows from the first outer row, and without the `WITH` it agrees with us.
- **Cost:** Such rows are sorted. A `WITH` query with such a limit that uses an outer query's column is now `0A000`, as one with `ORDER BY` and `LIMIT` is.
