# Writes that wait for a lock with a wide value in hand can hold up all reads of wide rows

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** Under `--memory 256MB`, two `INSERT … SELECT` of a row of 4 MB waited for a key that an open transaction had. A SELECT
  of that row by key got no answer until it ended. UPDATEs with a subquery on such a row did the same.
- **Cause:** Such a statement cannot read its row again, so its claim is [parked](long-statements-of-jobs-stop-other-writers.md), at five
  times the row's size. The share for that holds one, and the second waiter kept its place in the queue.
- **Fix:** A reader that has waited 0.6 s on a queue that does not move insists, and so does a writer after 8 s. A write that waits for a row's lock with a claim
  that could not be parked then fails with `53200`.
- **Test:** `writers_that_wait_with_a_wide_row_in_hand_do_not_stop_its_readers` in `tools/e2e/tests/e2e/waiting.rs`, which failed without the fix.
  With 2 such waiters the primary peaked at 122 MiB and the read took 0.7 s; with 8, at 131 MiB and 2.7 s.
- **Cost:** That write fails, where it would have gone on after the lock. Its rows are not put on disk.
- **Not covered:** A waiter whose *message* is too long to be parked keeps its place among long messages, as before.
