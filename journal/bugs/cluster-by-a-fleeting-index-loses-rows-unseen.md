# Rows that `CLUSTER` lost stayed on replicas if its index was made and dropped at once

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** a model-run review of the limits that the journal states.
- **How it showed:** One transaction inserted rows, updated them in a savepoint that was rolled back, made an index, clustered by it, and dropped it. The source lost the rows, and replicas kept them for good.
- **Cause:** Only a mark on an index was taken for a sign of `CLUSTER`.
- **Fix:** Readers wait for a count whenever one transaction has both written and rewritten a table. A polled catalog may not tell who rewrote it, so there every rewrite and `TRUNCATE` is also [counted in the background](../723-counts-in-the-background.md), and such rows show until then.
- **Test:** The table `fleeting` in `rows_that_the_source_loses_in_a_cluster_leave_the_replicas_too`, and `so_they_do_after_a_count_in_the_background_if_the_cluster_has_left_no_sign`, in `postgres_source/untold_changes.rs`.
- **Cost:** With `pgoutput`, a scan on the source after each rewrite or `TRUNCATE`.
