# How other databases stream open transactions, and what we took

- **Topic:** The job, and the idea

Read in the sources and manuals linked below. Where a behaviour was reproduced, it says so.

## PostgreSQL

[`reorderbuffer.c`](https://github.com/postgres/postgres/blob/master/src/backend/replication/logical/reorderbuffer.c)
gathers a slot's changes by transaction. When they pass `logical_decoding_work_mem` it picks the
largest transaction and spills it, or since version 14 streams it.
[`worker.c`](https://github.com/postgres/postgres/blob/master/src/backend/replication/logical/worker.c)
writes a stream to a temporary file, remembers each subtransaction's offset, truncates there on a
rollback, and replays the file at commit. Since version 16,
[`applyparallelworker.c`](https://github.com/postgres/postgres/blob/master/src/backend/replication/logical/applyparallelworker.c)
can instead apply it inside an open local transaction.

| There | Here |
|---|---|
| A reorder buffer, evicting the largest first | Taken, with its vocabulary. We also evict by age, and down to a low-water mark. |
| A spool per transaction, cut by offset | Taken. Ours is durable, and cut by position, so it survives restarts and changes of upstream. |
| Every subscriber has its own decoder, budget and spill files | One decode. The spill is the stream that all followers read. |
| A reconnect sends every open transaction again | A follower names the last position that it holds of each. |
| Decoding needs the catalog as it was | A change names its table and key. Nothing on the way reads a schema. |
| A new slot waits for open transactions to end | A seed includes them, half staged. |
| Early apply takes row locks, and needs a worker for each stream | Staged versions take no locks, and any thread writes any of them. |
| A rollback is sent only for a subtransaction marked as streamed | Every cut is a record, always. |

The last row matters most. A subscriber that reconnects in the middle of a transaction can miss the
abort of a subtransaction and keep its rows: in a trial on 19.0, the publisher ended with 10 rows and
the subscriber with 1,000,011. Nothing noticed. So our cuts and commits also carry the primary's
checksum of what survives, and every spool adds up its own.

## Others

- **Oracle GoldenGate** writes a transaction to its trail only at commit, but the trail is written once
  for all targets, and its
  [bounded recovery](https://docs.oracle.com/goldengate/1212/gg-winux/GWURF/gg_parameters015.htm)
  saves open transactions so that a restart need not read the log from their start. We took both ideas.
- **MySQL and MariaDB** copy a transaction's cache into the binlog at commit, which stalls other
  writers; [MDEV-32014](https://jira.mariadb.org/browse/MDEV-32014) renames the file instead. The
  lesson: nothing at commit may be proportional to size, on the primary either.
- **Galera 4** [replicates fragments](https://github.com/codership/documentation/blob/master/galeracluster/source/documentation/streaming-replication.rst)
  and applies them as they come. Its manual warns that rolling back is costly, because it is real undo.
- **SQL Server's** [accelerated recovery](https://github.com/MicrosoftDocs/sql-docs/blob/live/docs/relational-databases/accelerated-database-recovery-concepts.md)
  aborts by marking the transaction and letting a cleaner find its versions. Our aborts work that way.
- **YugabyteDB** [carries the set of aborted subtransactions](https://github.com/yugabyte/yugabyte-db/issues/14308)
  with the transaction, for readers to consult. Our cut ranges play that part.
- **SAP HANA's** [table replication](https://www.vldb.org/pvldb/vol10/p1598-han.pdf) and
  [PolarDB-IMCI](https://arxiv.org/abs/2305.08468) ship changes before the commit and replay them in
  parallel as versions. They are the nearest relatives of staging.
- [C5](https://arxiv.org/abs/2207.02746) shows that a replica with less parallelism than its primary
  can fall behind without bound. Hence blind writes, in any order.
- **TiCDC** [splits large transactions by default](https://github.com/pingcap/docs/blob/master/ticdc/ticdc-sink-to-mysql.md).
  That bounds lag by giving up atomicity, which we may not do.
