# Behind a standby of 16.1, a prepared job lost rows during a copy

**Fixed.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of the core.
- **How it showed:** A job with savepoints was prepared, and the standby restarted during a copy in ranges. The replica got
  20 of its 15,000 rows, and nothing was logged.
- **Cause:** That standby's `pg_xact_status` calls such savepoints aborted, so their rows were passed over. The ledger
  notices that at the commit, but it looked only at tables that answer, and not at those whose copy relies on the stream.
- **Fix:** If a savepoint survives that the source has called aborted, each copy of a table that the transaction wrote
  begins again. The source's word is still taken at first, since it keeps a rolled-back load from filling the disk again.
- **Test:** `wal::restarts::the_ledger_has_a_copy_begin_again_whose_streamed_rows_were_left_out`, with a source that is made
  to say the same.
- **Cost:** Behind such a standby, one more copy, and the ledger's alarm in the log.
