# A restore of the source that lost only a migration went unnoticed

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** `ADD vat int DEFAULT 200` was lost in a restore from a snapshot of the disk, and `DEFAULT 20` was run before the decoder
  returned. The replica streamed on, with 200 in the old rows for good.
- **Cause:** On one timeline, a history is tested only by the length of the WAL (`source/slot.rs`) and by the last commit that had rows
  (`translate/mod.rs`). What came from a reading of the catalog or from a table's copy leaves no such mark.
- **Fix:** Part of [one proof of the source's history](restored-source-lost-commits-still-shown.md). Each change of the catalog and each
  copy is followed by a landmark, which enters the stream's record as the stream passes it. A server that lacks it has lost commits. A table
  that was still altering when the server restarted is copied. A standby can leave no landmark, so there the slot must be past the change.
- **Test:** `a_restore_that_loses_only_a_migration_is_noticed` and `so_is_one_that_loses_only_a_rewrite` in
  `tools/e2e/tests/e2e/postgres_source/lost_in_restores.rs`. Without the fix the replica kept the lost default, and the lost values.
- **Cost:** 21 transaction ids for each change or copy. A standby that is the source, and restarts before it has saved its slot past the
  last migration, costs a copy of all tables, during which replicas refuse.
