# A window met a union's arms out of turn

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** An independent model-run test of SQL's answers.
- **How it showed:** Over a `UNION ALL` with a `NOT IN`, row numbers and running sums belonged to other rows.
- **Cause:** The subquery's join shuffles the rows, which were numbered first only for aggregates that list their values.
- **Fix:** They are numbered for windows too, where a subquery may shuffle them.
- **Test:** `a_window_meets_the_arms_of_a_union_in_turn` in `tools/e2e/tests/e2e/postgres_source/forms/orders.rs`.
- **Cost:** One more sort in such queries.
