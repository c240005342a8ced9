# Jobs that have been rolled back fill the decoder's disk again and again

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** With `--read wal`, 100 open jobs with a value of 1.5 MB each filled a disk of 100 MB. They were rolled back, but no later commit
  showed: each session read them again, filled the disk and ended. It came with [the spilling of long values](wal-open-jobs-with-long-values.md).
- **Cause:** Only a job that had spools was asked about, to be passed over if it had aborted. And long values were spilled even for one that was passed over.
- **Fix:** Every streamed job that is older than the session is asked about, at the latest when something is spilled (`translate/jobs.rs`). The long values of
  those that are passed over are dropped before any are spilled (`translate/wal/open.rs`).
- **Test:** `jobs_that_have_been_rolled_back_are_not_spilled_again` in `tools/e2e/tests/e2e/postgres_source/budgets.rs`. It measures the file,
  since a test cannot make a small disk.
- **Cost:** While it catches up, a decoder may make one more round trip for each such job. As long as the jobs stay open and the disk stays too small, it
  reconnects and reads them again, where one that spools have filled would wait.
