# Segments as one more layer of the store

- **Topic:** The store

**The problem.** A replica spent 8 to 17 µs and wrote 1,100 to 1,800 bytes for each row of a job, nearly all of it in RocksDB's
memtable and compactions. Four jobs at full speed left a replica of two cores 19 s behind. The last commit in which that was the only
path is `4330798`. A trial outside the tree had shown that sorted files by column cost about a quarter of that. This entry is about how they
join a store that already has staged versions, cuts, old readers, partial rows and copies. The options were weighed on paper; only the
chosen ones were built. Sealing and scans have entries of their own, with the measurements.

## Where the merge is

| Option | Why, or why not |
|---|---|
| A second store, with its own rule for what shows | Every rule (cuts, retired ids, "as before", copies) would be written twice |
| Each snapshot pins a set of segments | An hour-old snapshot would pin a whole generation of files, and rows could never leave RocksDB |
| **Beneath the cursor** | A segment is one more place where a version may lie. Visibility, combining and the collector did not change |

So a fold keeps whatever the collector keeps, old readers' versions included, and a reader pins files only for the length of a page.

**A cursor must see both parts at one instant.** Our first thought was that it is enough to open RocksDB's cursor first and take the
segments after, since a version is in its new place before it leaves the old. That fails for a delete marker in a segment above a row in
RocksDB: the old cursor has the row, and the new segments lack the marker. The set is now taken on both sides of the cursor, until the two agree.

## How rows leave RocksDB

| Option | Why, or why not |
|---|---|
| A segment says "these keys, through this commit", and readers and compactions drop what that covers | No deletes. But every reader needs the rule, an empty range needs an empty segment, and a compaction must wait for the flush of the claim |
| **Delete them by name, after the segment is named** | A tombstone for each row. A crash in between leaves a version in both places, which the merge shows once |

A job in key order overlaps the table's segments like roof tiles, so the whole table is one range to fold. To finish that in steps, each
step cuts the keys that it has written off the front of its inputs. Without that, a crash would lose the whole fold, and disks would hold three generations.

## When

Folding whenever RocksDB holds an eighth of a range would rewrite a hot table every ten seconds, for the sake of reports that may never
come. So rows leave RocksDB only where a job or deletes have made garbage, or where **scans have already lost about as much as the fold will
cost**. The price is that the first two or three reports on a table that came in a base backup from the primary read it row by row.

A job in random order makes a run for each segment: 1,200 at 60M rows. Reading a slice of each in turn would bound the fold's memory, but not
what a read by key costs meanwhile. So an open transaction's runs are merged once 64 overlap. That writes such a job's rows once more.

## What stays in RocksDB

The catalog, wide rows, tables with no key, and rows that changed their key with a column "as before", until that is filled in. A voter's
store has no segments, since there a version is also a lock.
