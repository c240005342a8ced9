# With `pgoutput`, a table that was unlogged, excepted or filtered for a load lost those rows

**Fixed.**

- **Kind:** Lost data
- **Found by:** a model-run test, which traced the cause in PostgreSQL's source.
- **How it showed:** A loader took a partition out of the publication, made it unlogged, loaded it and undid both. The replica kept 100 of 900 rows. On 19, `SET ALL TABLES EXCEPT` and back did the same to any table. A row filter on a partition, added and dropped again, did too.
- **Cause:** One way of membership had lasted, through the parent or `FOR ALL TABLES`, and the decoder took that for proof that nothing had overridden it.
- **Fix:** Only one unbroken listing of the table itself proves that. For a table with none, the poller looks for the dead entry that a listing leaves in an index of `pg_publication_rel`. [The design](../700-when-pgoutput-cannot-be-trusted.md) has the reasons.
- **Test:** `a_partition_that_is_unlogged_for_a_load_is_copied`, `a_partition_that_is_filtered_for_a_load_is_copied` and `on_19_a_table_that_is_excepted_for_a_load_is_copied` in `tools/e2e/tests/e2e/postgres_source/stale_senders.rs`.
- **Cost:** With `--publication`, one more query at each reading that has word of a change. While the dead entry lasts, a reconnection or an `ANALYZE` of that table costs it another copy.
