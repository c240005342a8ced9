# A prepared savepoint that was older than the slot was lost at a restart of the source

**Fixed.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of the physical WAL. Its cases are
  `prepared-savepoint-older-than-the-slot-is-lost` and `prepared-commit-is-lost-after-the-source-restarts`.
- **How it showed:** A savepoint was open when the slot was made. Its transaction was prepared, the source restarted, and it
  committed. The replica had only the rows from outside the savepoint.
- **Cause:** Such a savepoint is taken for a transaction of its own. `PREPARE` marked only the top-level id, so the restart
  dropped it.
- **Fix:** The record of `PREPARE` is read, and each subtransaction that it lists is marked. As a net, a commit that names
  anything which a restart has dropped raises the alarm, and all tables are copied.
- **Test:** `wal::restarts::a_prepared_savepoint_that_is_older_than_the_slot_outlives_a_restart_of_the_source`.
- **Cost:** If such a transaction is prepared with over four million savepoints, the list is not kept whole, and all tables
  are copied.
