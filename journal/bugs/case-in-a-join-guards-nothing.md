# `CASE` guarded nothing in a join with no equality

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** `JOIN bands ON CASE WHEN items > 0 THEN total / items >= low END` divided by zero.
- **Cause:** DataFusion 56.1's `ProjectionPushdown` computes each part of a nested loop's condition that uses one side alone for all of that side's rows.
- **Fix:** A plan in which such a condition calls a function under `CASE` or `OR` does without that step (`query/src/engine/projections.rs`). Other plans keep it, since it spares a call for each pair.
- **Test:** `a_guard_holds_in_every_kind_of_join`
  in `tools/e2e/tests/e2e/postgres_source/meaning/mod.rs`.
