# Garbage collection

- **Topic:** The store

## The problem

Each night doubles the orders table, and each second leaves thousands of dead versions of a hot row.
Disk use must come back, an hour-old report must neither be cancelled nor keep an hour of versions, and
the transaction table must not grow for ever. The spike had already shown two traps: a compaction that
drops a delete marker brings the row back from a lower file, and the filter ignores engine snapshots.

## Who keeps a version

One low-water mark would let the oldest reader keep everything since. Instead a version stays only if
some reader lies between its commit and the next one's, or the next is past the *horizon*: the commit
that a crash would go back to. In the tests, a reader that is 1,000 updates old keeps one version.

## How an entry leaves the transaction table

The design said that an entry outlives every version with its id. A committed row may never be written
again, so that needs its id replaced by its commit LSN.

- *Stamp it in the compaction filter.* The plan. The Rust binding lets a filter return only a
  `&'static [u8]`, so it takes unsafe code or a leak.
- *Have the sweeper write each row again.* That writes the whole job a second time.
- *Keep committed entries for ever.* Small, but unbounded.
- **Forget the id.** Chosen. Once every reader is past a commit, it no longer matters when it was. An
  entry is *retired* when it is that old and none of its aborted or cut versions is left. An unknown id
  from before the last retirement then means "committed before every snapshot". Any other is corruption.

This makes a stray aborted version dangerous, since it would pass for committed. Three rules follow.

1. RocksDB's binding does not say whether a requested compaction finished. So the sweeper compacts, then
   *reads* the range and deletes what is left by name, and only that reading counts.
2. A reader takes its copy of the table before it opens its cursor, never after.
3. A compaction of low files does not see the tombstones above them, so it can meet an aborted version
   that is already deleted. There, a retired id shadows nothing. With this rule taken out, the random
   histories fail on both engines.

The price is that a locker learns only an upper bound of a retired commit's LSN.

## When to sweep

Each large transaction records, before it writes, the key range and the bytes that it touches in each
table; small transactions do so for their deletes. Every ten seconds, a table is swept if its garbage is
at least an eighth of the range. Entries and cuts count as garbage too, so they cannot pile up. A
committed load that only inserts is retired with no sweep. Markers are deleted in a second write, after
what they hide, because with unordered writes a cursor may see half of one batch.

Three nights over 6M rows (`examples/measure.rs`, on a busy shared machine, so times are rough):

| Night | Disk at commit | After the sweep | Sweep | Scan before, after (M rows/s) |
|---|---|---|---|---|
| before | | 950 MB | | 1.9 |
| key order | 1,862 MB | 950 MB | 14.5 s | 1.3, 3.1 |
| random order | 1,843 MB | 960 MB | 11.6 s | 1.0, 2.3 |
| key order | 1,858 MB | 948 MB | 8.9 s | 1.5, 2.5 |

## What failed

Five faults were put into the collector on purpose, and the tests caught four. Letting the horizon pass
the flushed commit went unnoticed: the simulated engine compacted only just after a flush, when the two
are equal. It now compacts at any write, and two tests catch that fault.

## Still weak

The cut versions of a transaction that is still open are left to ordinary compactions, which skip them
while it is being staged or read by its own session. A range is one interval for each table, so two
distant writes count as all that lies between.
