# Versions that are not whole rows

- **Topic:** The store

**Problem.** PostgreSQL logs an update without the TOASTed values that it left alone, and a table with no key has nothing to
key its versions by. The first stopped all replication until the table had `REPLICA IDENTITY FULL`, which for a counter in
1,000 rows of 32 kB means 32 MB of WAL in place of 0.23 MB. The second was refused. Both seem to need a read before the write,
and stagers write chunks in any order, so the earlier version may not be there yet.

## Unchanged values

| Option | Verdict |
|---|---|
| Ask the source for the value | It has only today's, which may be a later transaction's. A wrong answer. |
| Read the old row when applying | Orders the stagers, or moves the work to the commit. Fails while the table is being copied. |
| Mark the column "as before", and look beneath when reading | **Chosen.** |

The plan was for compaction to fill the value in. It cannot: RocksDB shows a filter the newest version first, and by the time
the value comes, that one is written. It need not either. The collector keeps a set of the columns that some visible version
lacks, and drops each version in between that has none of them. A row settles at two versions, and the long value is never
written again, which filling in would do at every compaction. The price is a step for each uncompacted update when reading.

**A change of key** puts the value under another key. The first idea was to let the old key's delete marker protect what lies
beneath it. But a compaction sees only some of a row's versions: given the old row and a later one under the same key, without
the marker between them, it drops the old one. So a move holds back its whole table's horizon, the vacuum writes the whole row
in the move's place, and the horizon goes on only after a flush. Without that flush, a crash could lose the row after a
compaction had dropped its source.

## Equal rows

The key is a digest of the row, and a version is +1 or -1. BLAKE3 and not the xxh3 of our checksums, since whoever writes rows
could otherwise choose two that collide. Equal rows share no lock, so an open job's +1 may lie beneath a committed -1, and
nothing shadows anything.

Deleting pairs that cancel looked enough. But a cursor may see part of a write, and would then count wrongly. So the vacuum
turns one version into the total of all up to it, in one write, and only below the oldest unsettled transaction. A long job
therefore delays this for every table with no key.

## The test

The store's model test got a second source of logs, with all of these, cuts, crashes and a copy of each table under way: 300
seeds on the simulated engine and 10 on RocksDB. It passed at once, so seven bugs were planted, one at a time. It caught each:

- dropping a version that supplies a column; letting one with a retired id supply it in a compaction;
- no horizon for moves; forgetting that at a restart; moving it on without a flush;
- vacuuming a table that is being copied;
- a total above an open transaction.
