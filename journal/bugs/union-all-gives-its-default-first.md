# `UNION ALL` gave the rows of whichever arm was ready first

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** `SELECT price … WHERE id = 7 UNION ALL SELECT -1 LIMIT 1` gave -1 although the row existed. A total came before its report, and a sorted arm lost its order.
- **Cause:** DataFusion runs all arms at once, and drops a subquery's sort if it has no limit.
- **Fix:** The arms run in turn wherever their order can show. See [233](../233-arms-in-turn.md).
- **Test:** `the_arms_of_a_union_all_give_their_rows_in_turn`
  in `tools/e2e/tests/e2e/postgres_source/meaning/mod.rs`.
