# A statement could wait two minutes for memory for its subquery, where one is promised

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** On a primary with 256 MB, 60 `UPDATE`s with subqueries of 26,000 values wanted rows that one transaction had locked. Those that had found room waited with their values.
  The lock's holder then ran a statement with a subquery of its own, which ended after 117 s. Meanwhile 43 of the others got `53200`: 26 after one minute, and the rest later. No row was wrong.
- **Cause:** [Time in the queue](gatherers-wait-one-after-another.md) counted only directly behind a statement that had waited in vain, and only for one shortage.
  Behind one that found room and then waited for the lock, the next began a whole minute again.
- **Fix:** All of a statement's waiting counts, since a statement that had found room last gave it back (`crates/context/src/memory/tally.rs`).
- **Test:** `nobody_waits_over_a_minute_to_gather_while_nothing_is_given_back` in `crates/context/src/memory/tests.rs`, to the second, on a paused clock. The test beside it holds that statements which fit only one at a time still all get their turn.
  `a_lock_holder_waits_only_a_minute_for_the_memory_of_its_waiters_subqueries` in `tools/e2e/tests/e2e/waiting.rs` has lost its marker. Its limit of 75 s, which the marker had never let fail, was passed on a busy machine (95 and 124 s,
  against 191 without the fix). In its place, the holder must have its answer within 55 s of the first minute's end, which the first refusal marks. That is less strict than 75 s, so only the first test holds the minute itself.
- **Cost:** A statement behind one that keeps its values for most of a minute can get `53200` where a second minute would have served it. Each that fails still gathers once more first, which adds to the wait of those behind it.
