# `random()` was drawn twice where the binder copies an operand

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** `avg(CASE WHEN random() < 0.5 THEN 10 END)` was not 10, and `string_agg(DISTINCT …)` repeated values.
- **Cause:** `query/src/bind/aggregate.rs` uses an argument and a filter in several aggregates, and `sql/src/scalar/bind/sets.rs` copies the value for
  `= ANY`.
- **Fix:** An aggregate's volatile arguments and filter are computed once, as columns (`query/src/bind/drawn.rs`), over a window too. A drawn value
  before `= ANY` is compared with the whole array.
- **Test:** `random_is_drawn_once_for_each_row` in `tools/e2e/tests/e2e/postgres_source/rare_queries.rs`. Without the fix eight of its first nine
  queries were wrong. One counted about 30,000 rows of 40,000.
- **Cost:** `random()` on both sides of `IN`, or in a comparison of rows by their order, is `0A000`.
- **Attack:** Some twenty more forms, under joins, filters, `HAVING`, windows and subqueries, were right or refused as before.
