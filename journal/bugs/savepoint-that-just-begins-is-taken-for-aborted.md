# A savepoint that had just begun was taken for aborted

**Fixed.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of the physical WAL.
- **How it showed:** A job's backend stalled just as a savepoint got its id, while a restarted decoder read an earlier one
  that had been rolled back. The replica lacked a committed row.
- **Cause:** The decoder asks about 8,192 ids ahead of the WAL. Past 64 subtransactions, `pg_xact_status` calls a new one
  aborted until `pg_subtrans` has its parent.
- **Fix:** The answer counts only for a subtransaction whose first record lies before the question. The ledger also checks
  that each rollback which was believed has come.
- **Test:** `wal::restarts::a_savepoint_that_has_logged_nothing_is_not_believed_to_have_aborted`.
- **Cost:** One look-up for each subtransaction.
