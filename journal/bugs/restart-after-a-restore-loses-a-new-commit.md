# A restart of the decoder after a restore lost a part of a new commit

**Fixed.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of restarts and resumed jobs.
- **How it showed:** The source was put back to a snapshot from amid a job, and lost no commit. The decoder was restarted
  while it caught up. The replica had 1 of the 1,001 rows of a later transaction.
- **Cause:** The saved restart described the lost WAL, and stayed until the stream had passed the end of that. New commits
  meanwhile were taken for proof of it.
- **Fix:** On a server that has restarted, `fall_back_to_slot` moves the places of the restart back to the slot and the last
  commit, which both histories share. A restore may also undo `ROLLBACK PREPARED`, so such a transaction counts as old until
  a commit follows. Dropping the restart whole was tried first, and made new commits wait for all the WAL since the oldest
  transaction (`source-restart-makes-commits-wait-for-old-wal`);
  `new_commits_pass_an_old_job_after_a_restore_that_brings_a_prepared_transaction_back` tests both.
- **Test:** `wal::restarts::a_restart_while_catching_up_with_a_restored_source_loses_no_new_transaction`.
- **Cost:** None, but that the slot stays where the restart of the source has left it until the stream has caught up.
