# A copy beside open writers

- **Topic:** Behind PostgreSQL

## The problem

A copy waited for everybody who held the table's lock for writing. After a migration that cost a copy, a job of an hour had the table
refused for that hour, and with it every report on its parent. That wait was made for `pgoutput`, which never sends a row that was written before the
table was published. The physical WAL has them all.

## Whom a copy waits for now

A writer whose rows have yet to be translated is no different from one that begins later. So the reader of the WAL is asked about each holder of the lock.

| The holder | Is waited for |
|---|---|
| has only buffered rows, or none that has been read | No |
| has streamed rows of the table, by its ledger, to no id or another | Yes |
| is older than the slot, has been outrun, or has committed and does not show yet | Yes |
| has no transaction id, or keeps readers out too | Yes. The first cannot be asked about, and is looked at again |

That alone loses the race against a job that follows its migration at once. So a large transaction's first row for a table that awaits a copy
now begins that copy, in ranges, where every change is streamed.

| Other way | Why not |
|---|---|
| Begin every copy in ranges as its table loses its rows | Three trips through the stream for each small table, and no batches |
| Hold the rows apart, as for a coming copy | Held rows commit apart from their transaction, so the copy still cannot end |
| Copy now, and again at the job's commit | Overlapping jobs would never let the table settle |

**A trap.** A key can return with no lock, as when `indisvalid` is set again. An open writer's updates then name no old key, and would
be taken to have left it alone. So a table that gains a key waits for all its writers, unless that transaction built the index or wrote the table's row of `pg_class`.

## An empty table

A session remembers the files that it has seen created, until a commit's ledger names one. Such a table takes a new id at any migration
that its rows would not survive. This is not stored: after a reconnection it costs the copy of an empty table.

## Pruning

Short queries already opened partitions one at a time. A report now asks for a partition's rows when it plans the scan. Under REPEATABLE READ, a
snapshot that is taken at Bind still waits for all, since no other can be taken later.

## Left

A job that had streamed rows of a table before that came to need a copy, as by `source recopy`, is still waited for. Aborting its spool and reading it
again would end that, at the price of a reconnection. So is a large job that writes a table whose rows are counted.
