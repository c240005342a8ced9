# A statement could get `53200` without having waited for memory

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** In a test written from the code. One statement waited for room in vain, the next found room at once and ran for 100 s, and the third then failed
  at its first shortage, which lasted a second.
- **Cause:** [Time in the queue counts](gatherers-wait-one-after-another.md) if the one before has waited in vain. A statement that never had to wait left that note as it had found it.
- **Fix:** Whoever takes the turn clears the note.
- **Test:** `time_in_the_queue_behind_a_statement_that_found_room_is_no_wait_in_vain` in `crates/context/src/memory/tests.rs`.
- **Cost:** Behind one that is cancelled before it has run short, the next waits its own 10 s.
