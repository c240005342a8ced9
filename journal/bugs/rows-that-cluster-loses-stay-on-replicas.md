# Rows that PostgreSQL's `CLUSTER` loses stayed on replicas

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** the random migrations of `make upheaval`, by chance.
- **How it showed:** One transaction inserted ten rows, updated them in a savepoint, rolled that back, and ran `CLUSTER`. PostgreSQL 15 then had none of them,
  with or without a decoder. With `pgoutput`, a replica had all ten. The default front end agreed with the source, in one run.
- **Cause:** The loss is PostgreSQL's, and no record tells of it. The decoder takes a rewrite by `CLUSTER` to keep every row.
- **Fix:** The source [counts the table](../530-counting-after-cluster.md) after a rewrite that may be `CLUSTER`, with both front ends.
- **Test:** `untold_changes::rows_that_the_source_loses_in_a_cluster_leave_the_replicas_too`. The random loads run `CLUSTER` after rollbacks again.
- **Cost:** One scan on the source, for which the table's readers wait. A table with no key is copied.
