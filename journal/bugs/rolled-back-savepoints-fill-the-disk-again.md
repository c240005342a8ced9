# Long values that have been rolled back to a savepoint are spilled again and again

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** With `--read wal`, 100 jobs each wrote a value of 1.5 MB within a savepoint, and so filled a disk of 100 MB. They rolled back to it and committed, but no
  later commit showed: each session spilled those values again, filled the disk and ended.
- **Cause:** [The fix for whole jobs](rolled-back-jobs-fill-the-disk-again.md) did not reach savepoints. The source was asked only about one that had written the last
  row of a job with spools, and a long value comes before its row.
- **Fix:** The subtransaction that has logged a job's last long value is asked about too (`translate/jobs.rs`). If it has aborted, its values are dropped before any are spilled.
- **Test:** `nor_are_savepoints_that_have_been_rolled_back` in `tools/e2e/tests/e2e/postgres_source/budgets.rs`, which shares its story with the test of that fix.
  It measures the file, since a test cannot make a small disk. Without the fix 50 MB were spilled.
- **Cost:** While it catches up, a decoder may make one more round trip for each batch of the WAL, if jobs from before its start write long values in savepoints.
