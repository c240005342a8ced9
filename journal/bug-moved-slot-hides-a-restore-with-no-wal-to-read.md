# A slot that is moved by hand can hide a restore, where there is neither a landmark nor WAL to read

**Open.**

- **How it shows:** The source is restored, and somebody advances our slot to between the lost commit and the end of the stream. No landmark has followed that
  commit, and the server has no second sender for its physical WAL. The replica keeps the lost row. It must be the same if the source is a standby, which
  takes no landmarks, and has recycled that WAL. That was not run.
- **Cause:** There the slot is the only proof, and one that is moved looks like one that we have confirmed (`source/history.rs`).
- **Why it stays:** Not to trust it would stop replicas, and copy all tables, at ordinary restarts of such a source. To hold the slot at the last commit
  would keep WAL without end beside idle tables. It was [mended](bug-slot-moved-a-little-hides-a-restore.md) wherever another proof can be had.
- **Way around:** After a restore, leave the slot alone or drop it.
- **Test:** `nor_does_a_moved_slot_hide_a_restore_where_the_wal_cannot_be_read` in `crates/freshet/tests/e2e/postgres_source/lost_in_restores.rs`.
