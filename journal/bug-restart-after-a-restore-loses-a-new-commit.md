# A restart of the decoder after a restore lost a part of a new commit

**Fixed.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of restarts and resumed jobs.
- **How it showed:** The source was put back to a snapshot from amid a job, and lost no commit. The decoder was restarted
  while it caught up. The replica had 1 of the 1,001 rows of a later transaction.
- **Cause:** The saved restart described the lost WAL, and stayed until the stream had passed the end of that. New commits
  meanwhile were taken for proof of it.
- **Fix:** A restart holds only on the running server that it was found on. On any other, `fall_back_to_slot` replaces it by
  the place of the slot, which both histories share. Keeping it when the last commit is still in place was rejected: a
  restore may undo `ROLLBACK PREPARED`, and that transaction may then commit.
- **Test:** `wal::restarts::a_restart_while_catching_up_with_a_restored_source_loses_no_new_transaction`.
- **Cost:** After a restart or a failover of the source, new commits wait until the WAL has been read from the start of the
  oldest transaction that was open. Before, a second cursor could read that beside them.
