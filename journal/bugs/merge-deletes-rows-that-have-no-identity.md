# With `pgoutput` before 15.15, 16.11 and 17.7, rows that `MERGE` deleted could stay

**Fixed.**

- **Kind:** Lost data
- **Found by:** a model-run test, which traced the cause in PostgreSQL's source.
- **How it showed:** One transaction dropped a primary key, ran a `MERGE` that deleted, and made the key again. The source had 700 rows, and the replica 1,000.
- **Cause:** Those releases do not ask `MERGE` for a replica identity, and `pgoutput_change` drops a delete that has no key. The decoder's proof relied on PostgreSQL's refusal.
- **Fix:** On those releases the source counts a table after any write of its row in `pg_class` or of its key's index, since `REPLICA IDENTITY NOTHING` and back leaves no other trace. Only deletes are lost, so equal counts prove equal rows. [The design](../700-when-pgoutput-cannot-be-trusted.md) has the reasons.
- **Test:** `on_17_6_rows_are_gone_that_merge_deletes_while_their_table_has_no_identity` in `tools/e2e/tests/e2e/postgres_source/stale_senders.rs`.
- **Cost:** On those three releases, readers wait for a count after most DDL on a table.
