# The decoder reconnected for ever after a harmless restore

**Fixed.**

- **Kind:** Crashes and hangs
- **Found by:** an independent model-run test of restarts and resumed jobs.
- **How it showed:** After a restore that lost no commit, the decoder was restarted beside a job. Each session failed with "a
  page of the WAL is out of place".
- **Cause:** The saved restart of the lost WAL was kept while a job with an earlier start was open. Its place was now inside
  a record.
- **Fix:** That of [its sibling](restart-after-a-restore-loses-a-new-commit.md).
- **Test:** `wal::restarts::a_job_resumes_that_began_in_wal_which_a_restore_has_given_out_again`.
- **Cost:** As there.
