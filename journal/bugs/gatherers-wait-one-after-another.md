# Statements that found no memory for their subqueries waited 10 s each, one after another

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** One session's savepoints had filled their share. Seven `DELETE`s with large subqueries then failed after 10, 20, ... 71 s,
  keeping their transactions' locks meanwhile. The documents promise 10 s. With more than one every 10 s, the queue only grew.
- **Cause:** Only one statement at a time may wait for room, and the next began its wait when it got the turn.
- **Fix:** If the one before it has waited in vain, a statement's time in the queue counts towards its own wait. Behind those that
  succeed it does not, so statements that fit only one at a time still take turns for as long as they need.
- **Test:** `statements_that_find_no_room_to_gather_wait_for_it_together` in `crates/context/src/memory/tests.rs`.
- **Cost:** None measured. Each still gathers once more before it fails.
