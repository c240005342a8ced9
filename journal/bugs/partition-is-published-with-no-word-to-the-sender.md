# With `pgoutput`, a partition that became published through an ancestor lost its changes

**Fixed.**

- **Kind:** Lost data
- **Found by:** a model-run test, which traced the cause in PostgreSQL's source.
- **How it showed:** A partitioned table was loaded, and moved into a published schema. The replica copied it, and got none of its later changes. On 14, a partition that was loaded and attached lost the rows that were written until the decoder listed it.
- **Cause:** The sender had cached that the partition was not published. `SET SCHEMA` tells it only of the parent, and on 14 `rel_sync_cache_relation_cb` keeps that answer through `ATTACH PARTITION`.
- **Fix:** Such a partition is copied only once it has a listing of its own, or there is a new sender. [The design](../700-when-pgoutput-cannot-be-trusted.md) has the reasons.
- **Test:** `a_partitioned_table_that_moves_into_a_published_schema_is_followed`, and the two tests `on_14_a_partition_…`, in `tools/e2e/tests/e2e/postgres_source/stale_senders.rs`.
- **Cost:** A reconnection. On 14 a new partition's copy waits for its writers, and with `--publication` each new partition costs a reconnection.
