# Row locks for transactions of any size

- **Topic:** The primary

**The problem.** A billing job locks 60M rows. An overlay entry is 64 bytes, so a lock table would take at least 3.8 GB,
and freeing it at COMMIT or ROLLBACK would take time in proportion. Meanwhile a hot customer row cannot stay locked across
a sync: at 1 ms a sync, that is 1,000 updates a second.

**What we chose.**

- A lock starts in the overlay and, if its transaction grows large, ends as a version in the store. It is in the new
  place before it leaves the old, and lockers look in the same order.
- A lock that no write follows becomes a change of its own, `Op::Lock`, at the next savepoint or when there are too many.
  Undoing changes then frees exactly the right locks, in memory and in the store, with no separate undo log. A small
  commit strips these changes out.
- A savepoint is a count of bytes, a checksum and a count of table locks, all held by the session. The transaction keeps
  16 bytes for each run, to turn the count into a position. A million savepoints with one insert and one view each, one
  in 50 rolled back, took 9.2 s with a peak of 77 MB resident.
- A small commit frees its rows before the sync. With 256 sessions all updating one row, that gave 16,200 commits a second
  on 2,500 syncs. (Both figures are from a shared machine with other work on it, without SQL.)

**Set aside.**

| Option | Why not |
|---|---|
| Keep a transaction's own writes in its overlay entries | An entry goes when its first change is staged. A later write of that row would have no entry, and the transaction would read its own stale version. Each batch has its own index instead. |
| Log a run at each savepoint, so that a savepoint is a position | A million savepoints would make a million tiny runs, each compressed and framed alone. |
| Note every wait in the waits-for graph | One mutex on the path of every hot row. Waits under 10 ms are never noted. |
| Treat a wait behind queued DDL as an edge | It reports deadlocks that reordering the queue resolves. The writer goes first instead, as in PostgreSQL. |

**Wrong guesses.**

- We planned for an insert to wait only for an open insert or delete of its key. Asked directly, PostgreSQL 15 also waits
  for an open update, and answers at once only if the row is merely locked. We do the same.
- A commit's rows reach the overlay one by one, so a locker could see one and miss the next. At first such a locker
  joined the row's queue. That is correct, but it could then wait behind strangers for a row that it did not want, and
  so deadlock where PostgreSQL would not. Now it waits for that one commit and looks again.
- DDL that copies a table cannot use its transaction's snapshot, or even the durable one: the table's last writer lets go
  of it before its commit is durable. An exclusive lock therefore rests on every commit in the log.
