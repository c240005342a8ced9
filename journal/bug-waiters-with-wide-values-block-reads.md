# Writes that wait for a lock with a wide value in hand can hold up all reads of wide rows

**Open.**

- **How it showed:** Under `--memory 256MB`, two `INSERT … SELECT` of a row of 4 MB waited for a key that an open transaction had. A SELECT
  of that row by key got no answer until it ended. UPDATEs with a subquery on such a row do the same.
- **Cause:** Such a statement cannot read its row again, so its claim is [parked](bug-long-statements-of-jobs-stop-other-writers.md), at five
  times the row's size. The share for that holds one, and the second waiter keeps its place in the queue.
- **What a fix needs:** To put the waiter's rows on disk, or to refuse a waiter that cannot be parked once another wants its place.
- **Test:** `writers_that_wait_with_a_wide_row_in_hand_do_not_stop_its_readers` in `crates/freshet/tests/e2e/waiting.rs`, which is expected
  to fail.
- **Cost:** none, since nothing has changed.
