# A fresh copy of all tables can deadlock with a migration that drops tables

**Fixed.**

- **Kind:** Harm to the source
- **How it showed:** A migration had dropped one table when the decoder began afresh. Its next `DROP TABLE` failed with
  `40P01`.
- **Cause:** The decoder's `DROP PUBLICATION`, in `source/slot.rs`, has no `lock_timeout`, and locks the publication's
  entries one by one.
- **Fix:** It waits 20 ms for a lock, and otherwise lets go of all and tries later.
- **Test:** `a_fresh_copy_does_not_deadlock_with_a_migration_that_drops_tables` in
  `tools/e2e/tests/e2e/postgres_source/owners_work.rs`. Without the fix, they deadlocked.
- **Cost:** Each try that fails leaves an error in the server's log.
- **Attack:** A second reader read the change, and ran its tests behind 14.19, 16.10, 17.6 and 19. Nothing came of it.
