# A statement can wait two minutes for memory for its subquery, where one is promised

**Open.**

- **How it showed:** On a primary with 256 MB, 60 `UPDATE`s with subqueries of 26,000 values wanted rows that one transaction had locked. Those that had found room waited with their values.
  The lock's holder then ran a statement with a subquery of its own, which ended after 117 s. Meanwhile 43 of the others got `53200`: 26 after one minute, and the rest later. No row was wrong.
- **Cause:** By the code, and not traced: [time in the queue](bug-gatherers-wait-one-after-another.md) counts only directly behind a statement that has waited in vain, and only for one shortage.
  Behind one that finds room and then waits for the lock, the next begins a whole minute again.
- **What a fix needs:** A wait that is measured from when a statement that had room last gave it back. It was not tried.
- **Test:** `a_lock_holder_waits_only_a_minute_for_the_memory_of_its_waiters_subqueries` in `crates/freshet/tests/e2e/waiting.rs` is expected to fail. It depends on the order of the queue.
