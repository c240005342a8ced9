# A session panicked as its leader stepped down

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** In run 7405 of [the promises](../213-promises-checked-a-third-time.md) a leader was removed from its group during a large upsert. That session panicked with
  "a row is locked before it is updated", and its client got `XX000`. Nothing was lost.
- **Cause:** A lookup of rows asked whether its term still ran, and then read the store. In between the store could pass to replay, which rolls the transaction back, so its
  own lock was gone. That was read from the code and the log: the race has been seen only once.
- **Fix:** It asks again once it has read (`primary/src/transaction/lookup.rs`).
- **Test:** `a_lookup_tells_nothing_of_a_store_that_has_passed_to_replay_meanwhile` in `crates/primary/src/transaction/lookup.rs`, which ends the term in the middle of a lookup.
- **Cost:** One more look at a flag for each window of rows that reads the store.
