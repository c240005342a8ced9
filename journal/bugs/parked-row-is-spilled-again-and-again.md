# A job's spilled row was read and written again for every few kilobytes of its next one

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** With `--read wal` and `--memory 64MB`, a decoder had not caught up with 240 open jobs of 1 MB rows after 200 s. With 30 open jobs it wrote each row of 640 kB
  19 times, and 69 times if a hundred savepoints were rolled back after two such rows.
- **Cause:** A job's latest row waits for its next, and is spilled if it is wide. The job was woken whenever its buffer was emptied, which with many jobs is every 4 kB of a long value,
  and at every rollback to a savepoint. Then it was parked again.
- **Fix:** A job is woken only for a change, for a cut that takes something, or to commit (`crates/translate/src/transaction.rs`).
- **Tests:** `a_spilled_row_is_not_written_again_for_each_piece_of_the_next` and `nor_for_each_savepoint_that_is_rolled_back_after_it` in
  `tools/e2e/tests/e2e/postgres_source/budgets.rs`. They count the bytes that the decoder writes. The 240 jobs are now caught up with 21 s after their
  last row, and commit, on a busy machine and with a peak of 53 MB.
- **Cost:** None.
