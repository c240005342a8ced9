# Noticing a change of schema

- **Topic:** Behind PostgreSQL
- **Superseded:** In part, by [125](125-a-state-for-each-table.md), which gives each table a state of its own.

**Problem.** `pgoutput` describes a table's columns before its rows. That cannot tell `ADD COLUMN` from `ADD COLUMN ... DEFAULT 5`,
nor show `ALTER TYPE ... USING`, nor a column dropped and added again. Event triggers would, but they need a superuser and leave
objects in the database.

**Choice.** Compare catalogs. A table's *shape* has its columns' numbers, who last altered each, whether old rows read a default,
and its files. A new column flows through only if old rows read NULL and no file has changed. Files that change with no column
altered are a TRUNCATE or a VACUUM FULL, and harmless. All else is a fresh copy. When in doubt it copies: a TRUNCATE and a new
column within half a second look like a rewrite.

The sender describes a table again after any change to its definition. So the decoder reads the shape before it releases a commit
that used a new description, and no row of a new shape ever shows beside wrong old ones. With that look removed, the test shows
NULL where the source has the default. Tables that are not written are looked at twice a second.

The query reads only catalogs. `pg_partition_tree` and `pg_relation_size` take locks, and would stall every commit behind a job
that had truncated a table.

**A scratch table.** Refusing every table without a key would let anyone's `CREATE TABLE` stop all replicas. So the first check is
strict, and later such tables are left out with a warning. The publication lists its tables, since `FOR ALL TABLES` would make
PostgreSQL refuse updates to that table. For the same reason, from version 18 a table with a generated column and
`REPLICA IDENTITY FULL` fails the check.
