# With `pgoutput`, a purge beside `DROP INDEX CONCURRENTLY` of the replica identity left its rows

**Fixed.**

- **Kind:** Lost data
- **Found by:** a model-run test, which traced the cause in PostgreSQL's source.
- **How it showed:** While the decoder was stopped, a long `DELETE` ran, the identity's index was dropped, and another on the same column took its place. The source had 401 rows, and the replica 902, on 14 to 19.
- **Cause:** PostgreSQL asks for an identity only as a statement begins. Its later deletes were logged with no key, and `pgoutput_change` dropped them. The decoder let a key on the same columns pass.
- **Fix:** If the identity's index has gone between two readings, and no constraint kept it from being dropped concurrently, the source counts the table. [The design](../700-when-pgoutput-cannot-be-trusted.md) has the reasons.
- **Test:** `rows_are_gone_that_a_purge_deletes_while_the_index_of_their_identity_is_dropped` in `tools/e2e/tests/e2e/postgres_source/stale_senders.rs`.
- **Cost:** Readers wait for a count after such an index is replaced, also by `REINDEX CONCURRENTLY`.
