# Segments for tables with no key

- **Topic:** The store

**The problem.** A counted table stayed in RocksDB, so its first report took 2.4 s for ten million rows, against 0.1 for a table with a key.

| Option | |
|---|---|
| Seal increments and decrements as they come | It would speed up copies too. But merges, marks and probes all take a key's newest version to replace the others, and the newest may be a decrement, which has no index entry. Reasoned |
| **A fold turns a count of one into an `Insert`** | Built |

The version must be its key's lowest, seen by every reader, and below every open transaction. It is then a base like that of a partial row: whoever meets a counted
version above it sums down to it. A row that occurs several times stays in the engine. As for any table, scans must pay for the fold.

Three things had assumed that such a table has no segments. Sheets left out decrements, whose keys now hide a segment's row. Scans by column gave each key at most once.
Totals were summed through a cursor that would now walk every segment.

Copies and jobs on such tables still go through the memtable.
