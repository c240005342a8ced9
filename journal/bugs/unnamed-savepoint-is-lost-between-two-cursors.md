# A savepoint whose transaction the WAL did not name lost its rows after a restart

**Fixed.**

- **Kind:** Lost data
- **Found by:** a model, while it mended [the copy that the same savepoint cost](dropped-wal-switch-costs-a-copy-of-all.md).
- **How it showed:** A job's savepoint began with a `pg_switch_wal()` that PostgreSQL dropped, and the decoder restarted before the commit. The rows of that savepoint never showed, and nothing was logged.
- **Cause:** The savepoint was taken for a transaction. If it was recent, the live cursor had it, and dropped it at the commit that the other cursor took. If it was old, a snapshot seemed to prove that it had ended, and it was passed over.
- **Fix:** The live cursor hands on what such savepoints have written. A transaction that is passed over keeps the list of its files until its end is read. Either way the commit has those tables copied.
- **Test:** `wal::outrunning::such_a_savepoint_loses_no_row_when_two_cursors_read_its_job`.
- **Cost:** The second cursor keeps an entry for each transaction that it passes over, until that one's end.
