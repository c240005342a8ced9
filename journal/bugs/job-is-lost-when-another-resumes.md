# A job was lost when another was resumed

**Fixed.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of restarts and resumed jobs.
- **How it showed:** A transaction that was older than the slot was prepared, the source crashed, and the decoder was later
  restarted beside another job. The replica had none of its 6,000 rows.
- **Cause:** A bookmark lists where the other jobs began, and a start before the saved restart was taken to mean that the job
  had ended. After the crash had put the slot back, an open one had such a start.
- **Fix:** A listed transaction that is older than the slot is always read again. Doing so for every listed one was tried
  first, and read a resumed job from its start whenever an older one had just ended
  (`job-is-read-from-its-start-once-an-older-one-has-ended`).
- **Test:** `wal::restarts::a_job_that_is_older_than_the_slot_is_read_again_beside_one_that_resumes`. It crashes the server,
  and then only one of its processes. `a_job_goes_on_from_its_bookmark_once_an_older_one_has_ended` guards the other side.
- **Cost:** If a job that is older than the slot has ended since the last round of bookmarks, the WAL is read from the start
  of the resumed one. Its rows are not sent again.
