# With `pgoutput` on 19, a table lost the rows that it got as a partition of an excepted one

**Fixed.**

- **Kind:** Lost data
- **Found by:** a model-run test, which traced the cause in PostgreSQL's source.
- **How it showed:** A published table was attached to an excepted parent, loaded and detached. Or an excepted table's partition was written while `DETACH … CONCURRENTLY` waited. The replica kept 100 of 900 rows.
- **Cause:** An attachment that came and went writes no listing. And the decoder took a partition for published from the first half of its detachment, while the sender hears only of the second.
- **Fix:** While a partitioned table is excepted, a table is copied, with all below it, when the catalog rows of all its columns have been written. A pending detachment still counts for an exception. [The design](../700-when-pgoutput-cannot-be-trusted.md) has the reasons.
- **Test:** `on_19_a_table_that_is_attached_to_an_excepted_one_for_a_load_is_copied` and `on_19_a_partition_that_leaves_an_excepted_table_concurrently_loses_no_row` in `tools/e2e/tests/e2e/postgres_source/stale_senders.rs`.
- **Cost:** With such a publication, any attachment or detachment costs that table a copy.
