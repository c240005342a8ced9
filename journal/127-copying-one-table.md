# Copying one table, and never holding its lock

- **Topic:** Behind PostgreSQL
- **Superseded:** In part, by [318](318-one-way-to-copy.md), which copies every table in ranges.

**Problem.** A copy kept its lock on every table until the end, so an `ALTER` waited 17 s and the application's updates queued
behind it. `CREATE PUBLICATION` of many tables deadlocked with migrations. And a copy needed a new slot, which waits for every
open transaction on the server.

## The snapshot

| Option | Why not |
|---|---|
| A temporary slot for each copy, as PostgreSQL's subscriber has | Waits for an hour-long job on some other table. |
| Any snapshot, and replay all changes since some earlier time over it | Right only if applying twice is harmless. It is not for tables with no key, or for a moved row's TOAST. |
| An ordinary snapshot, and leave out exactly the transactions that it sees | Chosen. |

The snapshot is taken between two messages of the stream, and is given back if it misses a transaction whose rows have gone by.
Rows written before the table was published never come at all, so the copy first waits for those who held a write lock on it. A
standby lists neither its running transactions nor the primary's locks. There the order of replay decides, and a commit too close
to call starts the copy again.

At first the stream also stood still while that table's schema was read at the snapshot, 25 ms for each new table. Now the copy
trusts the last reading, and starts again if the next one shows other columns.

The first copy had the same hole: a table that was published while the slot was being made could have unsent rows. Such a table
now gets a copy of its own.

## The lock

The plan was to watch `pg_locks` and give way to a waiter. But a server that is blocked in writing to us takes no cancel, and a
decoder that is paused watches nothing. So the reader always gives way: each query is about 500 kB, from the last `ctid` on, and
ends with `ROLLBACK TO SAVEPOINT` in the same message. `statement_timeout` bounds a query whose rows turn out wide, and
`tcp_user_timeout` one whose answer we do not take. Ten million narrow rows reached a replica in 6.5 s this way.

Planning locks the table's indexes too. A reader that waited for one, with the table locked, could deadlock with a migration that
began with `REINDEX`. So only the first lock is waited for.

## The WAL

A cap can only be kept by dropping the slot. We cannot learn the source's free disk, and the nights that we aim for hold some
100 GB, so the default of 250 GB protects only large servers. The guide says to set it.
