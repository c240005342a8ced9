# One open snapshot makes a primary's memory grow with every large transaction

**Open.**

- **How it showed:** After 1,280 large transactions, each in 50 tables with keys of 2 kB, a primary with one snapshot open
  had reached 402 MiB of 256 MB, and its twin with none 125. With one table and short keys, a transaction takes about 1.3 kB.
- **Cause:** As [on a replica](bug-long-report-pins-replica-memory.md), an entry stays until the oldest reader has passed its commit.
- **What a fix needs:** A replica's way gives a retired transaction a later commit, which is right only for snapshots. A statement
  that follows a row to a new key compares commits with positions that no snapshot holds (`transaction/moves.rs`), and could take
  an old delete for a new one. Those positions must be held as snapshots are, before a primary calls `limit_waiting_transactions`.
- **Test:** `an_open_snapshot_does_not_make_a_primary_grow_with_every_large_transaction` in
  `crates/freshet/tests/e2e/statement_memory.rs`, which is expected to fail.
- **Cost:** none, since nothing has changed.
