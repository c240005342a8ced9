# `VALUES`, series and recursions lost their order under a correlated `LIMIT`

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** `(SELECT name FROM (VALUES …) WHERE total < top LIMIT 1)` picked any row that matched, where PostgreSQL takes the first. A
  `DISTINCT` aggregate also shuffled a series for a `string_agg` beside it.
- **Cause:** These three sources give their rows no sort key, as `unnest` does (`query/src/bind`). They are then sorted by the outer row alone, which
  is not stable.
- **Fix:** Their rows are numbered as they come (`query/src/bind/places.rs`), but only under a correlated `LIMIT`, and for `ARRAY(…)` and the
  aggregates that list their values. To sort them always would make a `LIMIT` wait for the end of an endless recursion.
- **Test:** `values_series_and_recursions_keep_their_order_under_a_correlated_limit` in `tools/e2e/tests/e2e/postgres_source/rare_queries.rs`.
  Without the fix the bands counted 4, 61 and 235 for 8, 100 and 192.
- **Cost:** such an aggregate, and one of floats beside it, keeps a number with each value and sorts them.
- **Attack:** Left joins, `IN`, `NOT EXISTS` and nested limits were right. An inner join and a `UNION ALL` keep no order, as
  docs/sql.md says. The fix made a `LIMIT` wait for an endless recursion if a subquery beside it had a `string_agg`. That is mended
  (`a_subquery_that_lists_values_does_not_make_a_limit_wait_for_an_endless_recursion`, which got no reply).
