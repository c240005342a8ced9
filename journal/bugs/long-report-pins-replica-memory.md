# One open snapshot makes a replica's memory grow with every large transaction

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** After 100,000 large transactions, a replica with one snapshot open held 210 MB of 160, and its twin
  with none held 80.
- **Cause:** A transaction's entry, summary and estimates stay in memory until the oldest reader has passed its commit.
  Nothing counts them.
- **Fix:** No snapshot is ended. If none was taken while a transaction was open, a snapshot shows it exactly if its id is
  earlier, so the entry is not needed. Once such entries pass 1/32 of the store's memory they are retired, and only the
  positions of the old snapshots are kept. What they have replaced is added to one estimate for each table, for a later vacuum.
  A snapshot still keeps the entries of the transactions that were open when it was taken.
- **Test:** `an_open_snapshot_does_not_make_a_replica_grow_with_every_large_transaction` in
  `tools/e2e/tests/e2e/follower_memory.rs`. The store's model also runs with every transaction retired as early as it can
  be, and its `memory.rs` shows that the garbage goes in the end.
- **Peak:** 94 MiB after 40,000 transactions, and 97 after 160,000, of 160 MB. With keys of 2 kB in 50 tables, 109 MiB after
  320 and 115 after 1,280.
- **Cost:** A job in key order that is retired early is folded, and not trimmed. A [primary](long-report-pins-primary-memory.md) has since been given the same.
