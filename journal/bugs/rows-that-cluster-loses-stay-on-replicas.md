# Rows that PostgreSQL's `CLUSTER` loses stay on replicas

**Open.**

- **Kind:** Wrong answers
- **Workaround:** Run `CLUSTER` in a transaction of its own.
- **Found by:** the random migrations of `make upheaval`, by chance.
- **How it showed:** One transaction inserted ten rows, updated them in a savepoint, rolled that back, and ran `CLUSTER`. PostgreSQL 15 then had none of them,
  with or without a decoder. With `pgoutput`, a replica had all ten. The default front end agreed with the source, in one run.
- **Cause:** The loss is PostgreSQL's, and no record tells of it. The decoder takes a rewrite by `CLUSTER` to keep every row.
- **What a fix needs:** A copy of a table that a transaction has both written and rewritten. This has not been tried.
- **Test:** `untold_changes::rows_that_the_source_loses_in_a_cluster_leave_the_replicas_too` is expected to fail. The random loads run no `CLUSTER` after a rollback to a savepoint.
- **Cost:** None so far.
