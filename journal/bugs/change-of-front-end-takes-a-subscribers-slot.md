# After a change from `--read wal` to `pgoutput`, the decoder takes another subscriber's slot of its name

**Fixed.**

- **Kind:** Lost data
- **How it showed:** a decoder ran with `--read wal --slot reports` beside a subscription of that name. It was emptied, and started with `pgoutput`
  while the subscriber was down. The subscriber skipped a commit for good. With the decoder's disk kept, the slot is taken too.
- **Cause:** a replica's stream counted as [proof](decoder-drops-a-subscribers-slot.md) though it came through the physical slot. And a session
  noted its own front end in the catalog, and went on from the slot, before it had asked whose that is.
- **Fix:** only a copy of all tables changes the front end that a stream names, after the old slots have been cleared. A stream never goes on
  from the other kind of slot. A replica vouches by its row of protections, which names the front end, and which is now written as a copy begins.
- **Test:** `a_stream_that_came_through_the_physical_slot_is_no_proof_for_the_logical_one` in `tools/e2e/tests/e2e/postgres_source/ownership.rs`,
  with and without the disk. Without the fix the decoder took the slot. `a_replica_is_proof_though_the_first_copy_is_not_whole` guards the fix.
- **Cost:** one more commit in each copy of all tables.
