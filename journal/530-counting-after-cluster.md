# Counting a table after `CLUSTER`

- **Topic:** Behind PostgreSQL

## The problem

`CLUSTER` can drop live rows, and logs no delete. It does so [through a broken index](bugs/rows-that-cluster-drops-stay-on-replicas.md), and
[for its own transaction's rows](bugs/rows-that-cluster-loses-stay-on-replicas.md) after an update that was rolled back. The [balance](460-rows-must-add-up.md) still
added up, so replicas kept those rows for good.

Both bugs were filed against `pgoutput`, since the physical WAL had agreed with the source in one run each. That was a wrong guess: a decoder that still polls copies
after any rewrite. Once the catalog comes from the WAL, it keeps the rows too.

## The options

Only the last was built, so the others have arguments and no numbers.

| Option | Why not |
|---|---|
| Copy after every rewrite | `VACUUM FULL` and `pg_repack` would each take a table from the replicas for a whole copy |
| Copy after a transaction that both wrote and rewrote a table | It misses the broken index, and a polled catalog does not say which transaction rewrote |
| Compare `pg_class.reltuples`, which the rebuilt indexes leave exact | It is a `float4`, and the usual `ANALYZE` replaces it with an estimate before a poll sees it |
| Count after every rewrite, while the table answers | The lost rows show for a scan's time. And each table of a `VACUUM FULL` of the database would [end a snapshot beside the next](bugs/copy-can-fail-a-vacuum-full.md) |
| Count after every rewrite, while readers wait | No inference at all, but `pg_repack` keeps its table open on the source and on standbys |
| **Count after a rewrite that may be `CLUSTER`, while readers wait** | |

The count is the last step of a copy in ranges, for a table that keeps its id. So restarts, writers beside the snapshot and standbys needed no new code.
A table that format 9 copied gets its balance that way too.

`CLUSTER` marks its index, and only a write of that index's row takes the mark away. Those rows' writers travel with the access paths, and not in the schema, where each
`CREATE INDEX` would have made queries wait.

## What it costs

The source scans the table once, and each replica counts it. Readers wait for both, and fail with `55006` after ten seconds. On the source and on a standby they have
just waited for `CLUSTER` itself, which takes far longer. `VACUUM FULL` of a table that has a marked index is counted too, and with `pgoutput` so is `TRUNCATE`.
A table with `REPLICA IDENTITY FULL` and no key has no balance, and is copied.

## What is left

An index leaves no trace if it is made, used and dropped in one transaction, or between two polls. Such an index is sound, so only the transaction's own rows are at risk.
An older one that is dropped unseen has the table counted, unless that is truncated too, or [has no key and is read with `pgoutput`](bugs/rows-that-cluster-loses-stay-if-its-index-is-dropped.md). PostgreSQL 19's `REPACK` needs no index, and
was not tried after a rollback.
