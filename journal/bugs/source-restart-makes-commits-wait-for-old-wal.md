# After a restart of the source, commits waited for the WAL of old transactions

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** an independent model-run test of the fixes of the physical WAL.
- **How it showed:** A transaction was open while 300 MB of WAL went by, and the source restarted. On a link of 10 MB/s the
  next commit showed after 32 s, and with `154e4b65` after 0.1 s.
- **Cause:** The fix of `restart-after-a-restore-loses-a-new-commit` dropped the whole saved restart, and with it the second
  cursor.
- **Fix:** A restored source that has lost no commit shares all WAL up to the last one, so the live cursor begins there at
  the latest. An earlier transaction can commit only if it was prepared. It was then open in our history too, or has been
  rolled back since the last commit, and the restart now counts such a one as old.
- **Test:** `wal::restarts::new_commits_pass_an_old_job_after_a_restore_that_brings_a_prepared_transaction_back`.
- **Cost:** None. If nothing has committed since the slot's position, no record proves the history, and the first commit
  still waits for that WAL.
