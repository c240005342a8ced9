# A poller that costs the same in any catalog

- **Topic:** Behind PostgreSQL

## The problem

With `pgoutput` every commit waits for a reading of the catalog, and a reading scanned all of it. The median lag was 0.26 s at
10,000 tables and 0.84 s at 50,000.

## The design

Relations with high oids are scanned by every reading, as before. Once there are over 512, the older ones are watched instead,
by prepared statements that name 512 each, and that the server parses anew when one is touched. Those are run only after the
gate has had word of some relation. Indexes and sequences must be named too, since renaming an index does not touch its table.
A small catalog has no bucket, so it relies on none of what follows.

**Word comes after a commit shows.** The first idea was to let the gate count for two readings. That finds the change, but after
its own commit has been passed on with the old schema. A transaction frees the lock on its id only after it has sent word. So a
reading lists those locks, and counts their holders as still running.

| Option | Why, or why not |
|---|---|
| Assume that a few milliseconds are enough | A paused backend would cost a wrong row |
| List the locks only for a commit whose record is long | `Begin` does not tell that length, and the rows are translated before `Commit` comes |
| **List them at each reading, at most 50 times a second** | `pg_locks` holds up writers while it copies the lock table, hence the longer pause |

**New relations** are found by the scan, which needs their oids to be higher than the buckets'. One that is uncommitted when its
bucket is made is found among the locks. One that commits just then is in neither list, and was at first never watched. The
counter of oids may have wrapped around, which the last checkpoint tells. Such a database is scanned whole, as before.

**Objects that came and went** were noticed by counting all of `pg_depend`'s entries for each schema. With buckets only the newer
entries of three indexes are counted. The guess was that taking temporary tables for a clear sign would do no harm. But with
commits out of order, as under a synchronous standby, replicas then never moved. So the translator says when they are stuck,
and the poller pays for the full count for the next 30 s.

## Two faults that only 50,000 tables showed

- All buckets were prepared in one message. A prepared statement keeps the whole text that it came in, so the source's process
  took 823 MB, and running them took 0.3 s.
- A reading that was 100 ms late counted as a change. Applying a change took longer than that, so each caused the next.
  A delay now counts only if there was also word of a relation.

## Figures

One run each, of builds partly at `opt-level` 1, on a machine that was busy with other work. The source has ten tables to a schema,
and 200 transactions a second. Lag is in seconds, as median and worst.

| Tables | No DDL | Temporary tables and `ANALYZE` | An `ALTER` every 2 s |
|---|--:|--:|--:|
| 10,000, before those two fixes | 0.021, 0.25 | 0.026, 0.54 | 0.022, 0.36 |
| 50,000 | 0.020, 0.07 | 0.027, 0.81 | 0.021, 0.32 |

At 50,000 tables and no DDL, the poller's process took 0.12 of the source's cores and 60 MB, the sender 0.07, and the rest 0.03.
That is over the aim of 0.2, so the pause was then raised from 16 ms to 20, which was not measured. Five temporary tables and
two `ANALYZE`s a second add 0.14 cores, since each has all buckets run. The decoder held about 220 MB, but 281 at its start.
