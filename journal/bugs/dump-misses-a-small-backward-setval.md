# A dump misses a `setval` that goes back by less than a second's values

**Open.**

- **Kind:** Lost data
- **Workaround:** Do not set a sequence back during a dump.
- **Found by:** an independent model-run test of clients.
- **How it showed:** A snapshot has ids up to 10, the source deletes that row and sets the sequence to 9, and the snapshot then reads 9. Its dump loads, and gives out 10 again.
- **Cause:** [The check](dump-has-old-rows-and-a-restarted-sequence.md) compares with the snapshot's own reading, which may be a second older than its rows. `pg_dump` of the source has the same race, since none of its locks holds `setval` off.
- **What a fix needs:** The WAL's records of sequences, which `pgoutput` does not send. No rate of readings can see a value that comes and goes between two. Comparing with the owning column's greatest value was rejected: a row with an explicit high id would fail every dump beside inserts.
- **Test:** `an_old_snapshot_refuses_a_sequence_that_setval_has_put_back_a_little` in `postgres_source/sequences.rs` is expected to fail, unless a reading slips in at each of its five tries.
- **Cost:** None so far.
