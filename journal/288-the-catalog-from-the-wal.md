# The catalog's rows, from the WAL

- **Topic:** Behind PostgreSQL
- **Superseded:** In part, by [520](520-a-checkpoint-of-the-catalog.md), which stores the follower.

## The problem

With `--read wal` every commit waited for a query of the source, and one with DDL for a reading of the catalog. Beside 5,000
migrating tables the median lag was 800 ms and the worst 7 s, where a standby had 3 ms. And since a reading shows what has
changed but not where, replicas passed over the commits around each migration. Yet the WAL has every change of a catalog, in
its place.

## What is kept

Catalog rows are not logged for decoding: a delete names a place, and an update may hold only the bytes that differ. So the
follower keeps the tuples of each catalog page that has changed since the last redo point. Any other page brings its image.

- **Tuples, not pages.** Replaying pages would need pruning, whose records change with nearly every version. Pruning moves
  no tuple to another offset, so a map from places needs none of it. The map may have gaps, and a gap is always noticed.
- **In-place updates** change only statistics and hints, which no kept row has. They change the tuple, and no row.
- **Roles.** All that follows `rolbypassrls` in a tuple of `pg_authid` is blanked before the tuple is kept.
- **A shared catalog that another database rewrites** could be followed by keeping every shared image until the relation
  map says which file it was. Those would hold passwords. So the follower is lost instead, if such a row changes before the
  next checkpoint, and its session starts again.

## Joining, and why nothing is stored

Each session polls at first. Beside that, a second sender brings the WAL from the last redo point, and SQL reads the rows once
every transaction that was open has ended. The feeder takes over when no change is under way, and when it describes every
table exactly as the poller has.

The first plan was to save the pages and rows with the position. But the rows hold excluded columns' defaults, so they cannot
travel in the stream to a second decoder, and a takeover needs the path above anyway. One path is used by every start, and so
is well tested. The price: each session reads up to a checkpoint's WAL a second time, and polls for as long as a transaction
lasts that was open at its start, or as migrations never pause.

## A wrong guess

The random test failed on all four versions that it was run on, with a table that the follower had and the server lacked. The
server was wrong. This loses the table on 18, with no Freshet near it:

```sql
BEGIN; ALTER TABLE t RENAME TO u; SAVEPOINT s; ALTER TABLE u RENAME TO v; ROLLBACK TO s;
VACUUM FULL pg_class;  -- in another session
COMMIT;
```

The likely cause is that `rewrite_heap_dead_tuple` takes the predecessor of a dead tuple for dead. The test now ends its open
transactions before a random rewrite, and has one fixed rewrite with a transaction open across it.
