# One open snapshot made a primary's memory grow with every large transaction

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** After 1,280 large transactions, each in 50 tables with keys of 2 kB, a primary with one snapshot open
  had reached 402 MiB of 256 MB, and its twin with none 125. With one table and short keys, a transaction takes about 1.3 kB.
- **Cause:** As [on a replica](long-report-pins-replica-memory.md), an entry stays until the oldest reader has passed its commit.
- **Fix:** A primary retires such entries as a replica does, once they pass 1/32 of its store's memory. That gives them a later commit, which is right only
  beside a snapshot. So a statement that follows a row to a new key (`transaction/moves.rs`) now holds a snapshot of how far it has followed it, and tells
  whether a delete at the new key came before the row's arrival by its position, and not by its commit.
- **Test:** `an_open_snapshot_does_not_make_a_primary_grow_with_every_large_transaction` in `tools/e2e/tests/e2e/statement_memory.rs`, which failed without the fix.
  `crates/primary/tests/primary/old_statements.rs` has stories of rows that are followed after their movers have been retired.
- **Peak:** 127 MiB after 1,280 of those transactions, and 138 after 5,120, of 256 MB (244 MiB).
- **Cost:** What an early retired transaction has replaced is collected only by a vacuum. At first a statement under READ COMMITTED [could get `40001`](followed-row-fails-under-read-committed.md), which is mended.
