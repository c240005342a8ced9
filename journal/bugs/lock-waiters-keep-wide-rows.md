# Statements that waited for a lock kept wide rows that no budget counted

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** Under `--memory 256MB`, 200 UPDATEs waited for a row that two rows of 1 MB followed, and took the primary to 462 MB.
  As many `SELECT … ORDER BY … FOR UPDATE` had taken it to 843 MB when only 24 of them had come to the lock.
- **Cause:** A waiter [gives up its claim](lock-waiters-block-reads-of-wide-rows.md), but only a row of over 1 MB was kept out of its
  batch. A sort for `FOR UPDATE` kept all its rows whole.
- **Fix:** Every row of over 256 kB is locked in a batch of its own. A sort keeps only keys, and each row is read again as it is locked.
- **Test:** `writers_that_wait_for_one_row_do_not_keep_the_wide_ones_after_it` and
  `queries_that_wait_for_the_first_row_in_their_order_do_not_keep_the_others`, in `tools/e2e/tests/e2e/waiting.rs`. Without the fix
  both passed the budget.
- **Cost:** Those rows are read twice. A write over keys that take in a wide row has batches of 256 kB, not 1 MB.
