# With `pgoutput`, rows that `CLUSTER` drops through a broken index stay on replicas

**Open.**

- **Kind:** Wrong answers
- **Workaround:** `freshet source recopy` the table. Better, rebuild an index that may be corrupt before `CLUSTER` uses it.
- **Found by:** a model-run test of [the count](../460-rows-must-add-up.md).
- **How it showed:** An index lacked 50 rows from before the first copy. `CLUSTER` read the table through it, and the source
  lost those rows. With `pgoutput` the replica kept them. The physical WAL agreed with the source, in one run.
- **Cause:** The decoder takes `CLUSTER` for a rewrite that keeps every row. No delete is logged, so the rows still add up.
- **What a fix needs:** A count on the source after each such rewrite. It has not been tried.
- **Test:** `repeated_keys::rows_that_cluster_drops_through_a_broken_index_go` is an expected failure.
- **Cost:** None so far.
