# Beside hundreds of jobs, a read of 128 keys had no answer for 10 s

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** In checks from outside with [300](many-jobs-take-a-leader-over-its-budget.md) and with 1,200 jobs, on a leader with no fault. One row in 20,000 had 320 kB.
- **Cause:** A statement whose keys may take in a wide row needs room for it, and that was handed out strictly in turn. The jobs before the reader each kept theirs while they waited for a permit and to be admitted.
  Beside 300 jobs, such a read took 2.6 s, and one of ordinary keys 0.08.
- **Fix:** A reader that would queue behind a writer borrows from the connections' share. A cursor waits for its permit before it takes room, and not after.
- **Test:** `a_reader_of_a_wide_row_does_not_queue_behind_hundreds_of_writers` in `crates/context/src/memory/tests.rs`. Beside 300 jobs the slowest of 215 such reads now takes 0.08 s, and with 1,200 the check had no silent read by key.
- **Cost:** What is borrowed is taken from the queries' pool. A reader still waits its turn if that share has no room for five times the row.
