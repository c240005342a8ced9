# Tables whose rows lie elsewhere

- **Topic:** Behind PostgreSQL

## The problem

Replication assumed that a table's rows are those in its heap file. After TimescaleDB had compressed a chunk, a replica showed 1,440 of
2,880 rows. Of a table that Citus had distributed it showed 664 of 1,000. Nothing warned. Publishing a columnar table made Citus refuse its
inserts, and publishing a new table made `create_hypertable` fail.

## Options

Only the last was built, so the others have no numbers.

| Option | Why not |
|---|---|
| Set every table aside beside such an extension | Plain local tables and uncompressed hypertables are right, and most tables are such |
| Go by the names or columns of the extension's internal tables | A guess, and the names changed between versions |
| Ask the extension's catalog by SQL after each migration | The answer is from later than the commit. A table that was compressed and then dropped, while the decoder lagged, would show half its rows in between |
| Always poll beside such an extension | Right, but each new table or chunk would cost a copy |
| **Follow the extension's registry as one more catalog** | |

`pg_dist_partition` and `compression_settings` are heaps whose first column is the table's oid. As two more `SystemTable`s they get savepoints,
commit order, rewrites and deletes from the code that follows `pg_class`. They have no fixed oid, so the layout finds them by name, and the follower
starts again when one is made. A polled reading reads them whole after any change. Compression always makes a table. Citus may write only
a row of `pg_depend`, so the fingerprint has those.

A source with neither extension runs no further query. Its fingerprint has one more look at `pg_extension`.

## Publishing beside TimescaleDB

Any empty table may become a hypertable. A time limit would only move the failure, so a new table is published from its first row. Until
then replicas refuse it. Tables that exist at the first start are published at once, and `create_hypertable` fails for those.

## On the real extensions

Four outside cases ran once on PostgreSQL 18.6, with TimescaleDB 2.33.0-dev and Citus built from their sources: compression, distribution, an insert into
a columnar table, and `create_hypertable`. Each held. pgcolumnar was not tried.

## What is given up

An extension that keeps rows elsewhere, has no access method of its own and is not one of these two, goes unseen until `freshet verify`. That still reads each heap by pages, since
one query for all rows would keep the table locked throughout. But it asks for that query's plan, and fails if the plan has a custom scan or another relation.

An access method that only wraps the heap was followed with `pgoutput`, and is now set aside. The catalog does not say what a method does.
