# Indexing the rows that are in RocksDB

- **Topic:** Indexes

## The problem

Small commits go to RocksDB, and may stay there for good. Busy tables have five to fifty indexes, and whatever the applier
does for each is lag.

## The two designs

**Blind entries** (`67065076`). The applier computes each entry, and puts (index, entry, key) in the same batch as the row.
The trial has no backfill and never removes an entry, so its costs of writing are lower bounds.

**A log in memory, and sheets.** The applier appends the version to its table's log, whatever the number of indexes. An
index's entries are computed and sorted only by a probe, or in the background for an index that was probed lately. A log
that is full becomes a *sheet*: a scratch file with the keys and one run for each index, without the versions that no reader
can see. If the indexer falls behind, the log is dropped and RocksDB is read again, so the applier never waits.

A plain index in memory, updated by the applier, was not built. It would cost the applier a tree insertion for each index,
and could be emptied only by a fold. With random keys a fold rewrites the whole table, and a table with no key is never folded.

## Numbers

`index_costs::small_commits`: 400,000 updates of rows with 22 columns, 50 to a batch, offered at 40,000 a second. Processor
time in µs for one write, as blind / log, one run each. The machine had more work than cores, and the lines with no index
show how far equal work differed. Every index had been probed, so the log's background work includes sorting it for all.

| Tables and keys | Indexes | Applier | Background | Store's memory, MB | Empty probe | Probe with 3 or 4 rows |
|---|--:|--:|--:|--:|--:|--:|
| 1 of 1M | 0 | 6.1 / 8.5 | 0.8 / 0.8 | 66 / 64 | | |
| | 5 | 22.1 / 8.5 | 4.8 / 11.5 | 74 / 67 | 13.8 / 2.8 | 53 / 60 |
| | 20 | 88.2 / 8.6 | 31.8 / 24.3 | 106 / 72 | 24.0 / 1.9 | 86 / 53 |
| 1 of 1,000 | 5 | 32.7 / 7.6 | 4.4 / 6.9 | 72 / 66 | 12.2 / 1.4 | 7,500 / 57 |
| 5,000 of 40 | 0 | 8.8 / 10.0 | 0.9 / 0.9 | 54 / 54 | | |
| | 5 | 21.6 / 14.2 | 4.9 / 4.5 | 74 / 102 | 29.7 / 11.1 | 81 / 92 |

The log was kept. With twenty indexes, blind entries hold one applier to 11,000 writes a second. Their 7,500 µs under hot
keys would be mended by removing entries, at a further write for each.

## What the log costs

- **Sheets do not outlast the process,** since a crash takes RocksDB back and not them. Each start reads an indexed table's
  rows in RocksDB again, and probes of a large one give up meanwhile. To bound that, writes pay for a fold once a table has
  a million keys there. A table with no key is never folded, so it is read whole. Blind entries would have none of this.
- With 5,000 tables each append misses the processor's caches, which is the 4 µs in the last line.
- One thread makes all sheets. By the third line it keeps up with about 40,000 writes a second to twenty probed indexes.

## Stale entries

Each log and sheet counts the candidates that probes looked up in vain, and is made again once those have cost as much as
that does. In a queue of jobs that gains and finishes ten rows between probes, no probe wastes over 300 lookups in 2,000
rounds. Segments pay for their folds in the same way. But a fold comes only after seconds, so a probe also marks the versions
that it found replaced, and later ones step over them, as with PostgreSQL's `LP_DEAD`.

A version that leaves an input "as before" is a candidate for every probe. Those lookups pay too, and the sheet then holds
the entries of the whole row.
