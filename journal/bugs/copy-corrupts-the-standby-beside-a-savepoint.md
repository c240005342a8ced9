# A copy from a standby made that standby lose committed rows

**Fixed.**

- **Kind:** Lost data
- **Found by:** Two independent model-run tests, as the cases `copy-corrupts-the-standby-beside-a-savepoint` and `copy-from-a-standby-makes-it-lose-rows`.
- **How it showed:** A table was copied from a standby while a transaction was open that had made its first write under a savepoint. After its commit the primary had 101 rows, and the standby 1, also after a promotion, a `VACUUM` and a restart. Seen on 16.10 and 17.6, and not on 18.7 or 19.0.
- **Cause:** PostgreSQL's, and Freshet set it off. A copy's readers imported a snapshot that had been exported on the standby. One savepoint marks such a snapshot as overflowed, and it is then exported with no running transaction. The readers took the open one for aborted, and wrote that hint into the standby's pages.
- **Fix:** A connection that logged in to a standby exports nothing, and reads the rows itself. It cannot connect again or end its transaction, so it retries a lock in place of queueing for it, and looks at the latest catalog through a second connection. `freshet verify` imports a slot's snapshot, which lists every transaction and has no such flaw.
- **Test:** `a_copy_beside_a_savepoint_shares_no_snapshot_and_the_standby_keeps_its_rows` in `tools/e2e/tests/e2e/postgres_source/standbys/copies.rs`.
- **Cost:** On a standby, a batch of small tables, a sweep and a table that is read under one snapshot have one reader, and begin again if its connection is lost. The stream waits for one login before each. Copies in ranges are as before.
