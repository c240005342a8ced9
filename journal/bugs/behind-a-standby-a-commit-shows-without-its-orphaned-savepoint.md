# With `pgoutput` behind a standby, a commit showed without the rows of an orphaned savepoint

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** reading the rules for a stale sender, and then a model-run test.
- **How it showed:** A savepoint called `pg_switch_wal()` and loaded a table, while an older transaction stayed open. The rest of its transaction showed, and the load did not.
- **Cause:** The sender streams such a savepoint as a transaction of its own. A snapshot of a standby lists no transactions, so the decoder noticed only once all older ones had ended.
- **Fix:** Before the commit of a transaction that is older than an open stream, the standby is asked whether that stream has committed. If so, replicas wait until the sender ends the stream, or has passed the place where it should have.
- **Test:** `behind_a_standby_such_a_savepoint_shows_with_its_commit` in `tools/e2e/tests/e2e/postgres_source/stale_senders.rs`.
- **Cost:** A round trip for such a commit. In a stream that lags, it shows together with the younger job.
