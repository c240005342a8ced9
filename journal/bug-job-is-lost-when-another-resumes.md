# A job was lost when another was resumed

**Fixed.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of restarts and resumed jobs.
- **How it showed:** A transaction that was older than the slot was prepared, the source crashed, and the decoder was later
  restarted beside another job. The replica had none of its 6,000 rows.
- **Cause:** A bookmark lists where the other jobs began, and a start before the saved restart was taken to mean that the job
  had ended. After the crash had put the slot back, an open one had such a start.
- **Fix:** That guess is gone. Every job that a bookmark lists is read again unless it is resumed itself, from the restart at
  the earliest.
- **Test:** `wal::restarts::a_job_that_is_older_than_the_slot_is_read_again_beside_one_that_resumes`. It crashes the server,
  and then only one of its processes.
- **Cost:** If an older job has ended since the last round of bookmarks, the WAL is read from the start of the resumed one.
  Its rows are not sent again.
