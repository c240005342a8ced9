# Rows that `CLUSTER` loses stay in a table with no key, if its index is dropped at once

**Fixed** in part. What is left [has no test](../../docs/known-issues.md#without-a-test).

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of [the count after `CLUSTER`](../530-counting-after-cluster.md), with both front ends.
- **How it showed:** A table had `REPLICA IDENTITY FULL` and no key. One transaction inserted a row, updated it in a savepoint that was rolled back, ran `CLUSTER`, and dropped that index. The source lost the row, and the replica kept it.
- **Cause:** Such a table can only be copied. That was left out for a lost index, since a polled catalog shows a loader's `TRUNCATE` in the same way.
- **Fix:** The WAL tells the two apart, so there the table is copied. With `pgoutput` the stream does: the table's queries wait until it has passed the change, and the table is copied unless a `TRUNCATE` came.
- **What is left:** With `pgoutput`, a table with no key that is truncated, loaded, and clustered by an index that is gone again, all between two polls. It has no count, and a copy would be the price of every load. `freshet source recopy` mends it.
- **Test:** `wal::new_files::rows_that_a_cluster_loses_leave_a_table_with_no_key_whose_index_is_dropped`, and the table `bare` in `untold_changes::rows_that_the_source_loses_in_a_cluster_leave_the_replicas_too`.
- **Cost:** A copy, if one transaction both writes such a table and moves its rows. With `pgoutput`, after any rewrite of one.
