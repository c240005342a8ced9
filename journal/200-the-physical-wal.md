# A second front end, which reads the physical WAL

- **Topic:** Behind PostgreSQL

**Problem.** Behind PostgreSQL every change passes [one sending process](035-the-senders-limit.md). Four flat-out jobs outrun it, and
then every commit lags by as much as the jobs are ahead: the very thing that Freshet is meant to end.

A trial read a backlog of 2M updated rows each way, on PostgreSQL 19:

| Way | Busiest sender, processor seconds | Why not |
|---|--:|---|
| One logical slot | 9.1 | The problem. |
| Four slots, split by key | 6.6, and 24.8 in all | Each decodes all the WAL. |
| The SQL interface | 5.3 | Each call starts over. |
| The physical WAL | 0.9 | Chosen. We must do the decoding, with no catalog of the time. |

**Shape.** The parser is a crate that knows no catalog. Above it, the front end does what a logical sender does: it buffers each
transaction's raw rows, up to 256 kB, and hands them to the translator at the commit or when the buffer is full. Feeding every row
straight to the translator would have been less code. But a small transaction is better read *after* the catalog has been, when
its own DDL is known, and it would have counted as a reason for a table's copy not to begin. Table states, copies, the guard against
[overtaking](032-an-insert-before-a-delete.md) and the second decoder are all the ones that were there.

**What turned out simpler than planned.**

- A chunk's record says that it is one, and a value's chunks come just before their row. So TOAST tables need not be known at all.
- Enums are stored as their labels' oids, here as there. None of the proofs about [renamed labels](159-four-more-wrong-labels.md) is needed.
- A connection to a database may ask for the physical WAL. So the lock that makes a decoder the slot's one reader, and the timeout by
  which a silent one loses it, work unchanged.
- No publication is needed, so we lock no table and make no update fail.

**The slot** is confirmed to the first change of the oldest open transaction, and that place is part of the source position. The slot's
own position would not do: an old disk could be past it, and still lack the first rows of a job that was open then.

**Glances.** The first night's sender took 4.8 s of the source's processor, against 40.0 s for `pgoutput`'s, but reading the catalog before
each group of commits took 13.8 s more. The WAL says which commits have changed a catalog, so only those now wait for a reading. We
wanted the others to wait for nothing. They must still be seen to show on the source: a table's copy could otherwise begin after such a
commit has gone by, with a snapshot that misses it. That query costs the same however many tables there are.

**A failover.** Standbys copy no physical slot, so the decoder keeps one on each. It is not enough that the standby has every *commit*
that replicas have: they also tell clients how far in the WAL they are. So the decoder holds itself behind `synchronized_standby_slots`.

**Not done.** Only the source can print ranges, `tsvector`, composites and extensions' types, so their tables are set aside. Other encodings
than UTF-8, and a standby as the source, are refused. [The figures](244-earlier-benchmarks.md#the-physical-wal) are with the other benchmarks.
