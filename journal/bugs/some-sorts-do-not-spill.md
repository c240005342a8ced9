# A sort under a large `OFFSET`, or under a collation, failed where it ought to spill

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** `ORDER BY s LIMIT 50 OFFSET 300000` failed with `53200` under `--query-memory 64MB`, though sorts are said to spill. So did
  a plain `ORDER BY s` of a million rows, in a database in English.
- **Cause:** Under a limit DataFusion keeps the best rows in a heap, which cannot spill, however many they are. And it sets no room aside for keys that it
  computes, though it needs those of all its rows in order to spill them.
- **Fix:** When a query has run out of memory, its second attempt makes columns of such keys, sorts all rows, and counts them afterwards
  (`query/src/engine/spilling_sorts.rs`).
- **Test:** `a_sort_spills_under_a_large_offset_too` in `tools/e2e/tests/e2e/statement_memory.rs`, and `a_sort_under_a_collation_spills` in
  `postgres_source/locales/collations.rs`.
- **Cost:** Such a query is begun twice. A second attempt that keeps more than 512 rows of a sort sorts them all, and spills the keys too.
