# Writers that wait for a wide row hold up all reads of other wide rows

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** A few UPDATEs waited for a row of 4 MB that an open transaction had locked. A SELECT of a wide row
  of another table then got no answer.
- **Cause:** A statement keeps its claim for wide rows while it waits for a lock, and the queue for those is strictly in
  turn.
- **Fix:** Before it waits for a lock, a writer drops the row and its claim. Once it has the lock it claims again, and reads the row
  again. A wide row is locked in a batch of its own, so that it is not in hand while an earlier row is waited for. What cannot
  be read again, such as the source row of an `INSERT … SELECT`, is [parked](long-statements-of-jobs-stop-other-writers.md).
- **Test:** `writers_that_wait_for_a_wide_row_do_not_stop_readers_of_another` and
  `no_kind_of_write_keeps_memory_for_a_wide_row_while_it_waits_for_a_lock` in `tools/e2e/tests/e2e/waiting.rs`. Both failed without the fix.
- **Cost:** A write over several keys reads a row of over 256 kB once more.
- **Attack:** Waiters [kept rows of up to 1 MB](lock-waiters-keep-wide-rows.md) outside the budget, which is mended. Those that could not be
  parked [held up readers](waiters-with-wide-values-block-reads.md), which is mended too.
