# Rows that `CLUSTER` drops through a broken index stayed on replicas

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** a model-run test of [the count](../460-rows-must-add-up.md).
- **How it showed:** An index lacked 50 rows from before the first copy. `CLUSTER` read the table through it, and the source
  lost those rows. With `pgoutput` the replica kept them. The physical WAL agreed with the source, in one run.
- **Cause:** The decoder takes `CLUSTER` for a rewrite that keeps every row. No delete is logged, so the rows still add up.
- **Fix:** The source [counts the table](../530-counting-after-cluster.md) after a rewrite that may be `CLUSTER`, with both front ends.
- **Test:** `repeated_keys::rows_that_cluster_drops_through_a_broken_index_go`.
- **Cost:** The same scan.
