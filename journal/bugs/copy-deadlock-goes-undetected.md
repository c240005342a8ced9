# A copy deadlocked with a migration and a concurrent index, at times for good

**Fixed.**

- **Kind:** Harm to the source
- **How it showed:** The copy waited for a migration's lock, the migration for `CREATE INDEX CONCURRENTLY`, and that for the
  copy's snapshot. Either the migration got `40P01`, or PostgreSQL saw no cycle and the table stayed locked.
- **Cause:** A reader waited without limit because it held no other lock. But a snapshot is in effect one, and the session
  that lent it waits for the readers inside the decoder.
- **Fix:** A reader that has met a lock, on its table or an index, opens a second connection, which asks every 50 ms whether
  anybody waits for a snapshot of ours. If so the table fails, and is copied later. A copy of one table then ends, with its
  snapshot. The copy of all tables goes on with the others, so the index waits for that as it would with no migration.
- **Test:** The first three in `tools/e2e/tests/e2e/postgres_source/waits.rs`. Without the fix, the index was never
  built in any of them.
- **Cost:** One more connection for each blocked reader, and an error in the server's log when it first meets a lock. Such a
  table is copied again, and `verify` gives up on it.
- **Attack:** The fix starved a copy: beside steady locks of 80 ms and steady `REINDEX CONCURRENTLY`, one of 6 s had not
  ended after 45. Now the reader leaves the queue and keeps trying, for 5 s or until the waiter holds up another.
  `a_lock_that_soon_goes_costs_no_copy_although_an_index_is_waiting` failed before that.
  A third reader had the migration ask for its second lock at eight moments, from 0 to 6 s into those tries, with either
  way of reading. None deadlocked, or waited over 0.6 s.
