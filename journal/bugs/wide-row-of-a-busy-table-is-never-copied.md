# A wide row is never copied from a table whose lock is always wanted

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** Two clients took turns at `LOCK TABLE`. The table had a row of 3 MB, and its copy, which used to take 2 s, had not ended after 30.
  It came with [the turn for wide rows](wide-rows-overrun-decoder-memory.md).
- **Cause:** A reader gives up the turn before it queues for a lock. So the query that got the lock dropped the row, and the one that had the turn
  did not get the lock.
- **Fix:** A reader also takes the turn as a wide row arrives, if it is free (`source/copy/reader.rs`).
- **Test:** `a_wide_row_is_copied_from_a_table_that_its_writers_lock_in_turn` in `tools/e2e/tests/e2e/postgres_source/harm.rs`.
- **Cost:** None. Such a copy may still have to wait until other copies have no more wide rows.
