# Two long statements that wait for a row stop other tables' writers

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** Under `--memory 256MB`, two UPDATEs with 10,000 ids wanted a row of an open job. An INSERT of 200
  rows into another table then got no answer.
- **Cause:** A statement keeps its tree's memory while it waits for a lock. That memory is handed out strictly in turn,
  and outside a transaction nobody may borrow.
- **Fix:** A long write drops its tree once it is bound, with three quarters of its claim. When a queue stops moving, the claims in it
  are *parked*: they are counted in the sessions' share instead. A claim that fits passes one that waits, but only into memory
  which that one will not need, so none starves.
- **Test:** `long_statements_that_wait_for_a_row_do_not_stop_writers_of_another_table` and
  `jobs_with_long_statements_all_wait_for_their_row_and_none_fails` in `tools/e2e/tests/e2e/waiting.rs`. Without the fix both hung.
  The queue's rules are in `crates/context/src/memory/tests.rs`. One of those had a message wait an hour for an idle one, which was the bug:
  its first message is now too long to be parked.
- **Cost:** Parked claims take up to 3/8 of the reports' memory. A statement may wait 0.4 s for them to be parked. Beyond that share,
  waiters keep their places, and only statements that fit in what is left go on. For wide rows [that comes soon](waiters-with-wide-values-block-reads.md).
