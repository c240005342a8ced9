# A standby decoder was counted among the replicas that had called

**Fixed.** It came with [the standby's watch for withdrawals](lagging-replica-shows-lost-commits.md).

- **Kind:** Security
- **How it showed:** It was found by reading. A decoder that lacks the end of its stream waits for a first replica to call and say what has been kept off it. One that its partner had watched would not have waited.
- **Cause:** That watch gives an empty address, which was remembered as a replica's.
- **Fix:** An empty address is not remembered.
- **Test:** `a_standby_decoder_that_watches_is_not_taken_for_a_replica` in `crates/decoder/src/followers.rs`.
- **Cost:** none.
