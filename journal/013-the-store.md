# The choice of store

- **Topic:** The store

## The problem

A replica must take 120,000 small rows a second without a pause, take a 20 GB transaction beside them,
and then commit that transaction in no time. The primary must do the same and read its own writes. We
wanted one store for both, and did not want to write a merge tree.

## What was tried

These figures come from a throw-away spike, made before the design. It used rows of 330 bytes, a bulk
load of 6M rows on two threads, and a batch of 120 small rows each millisecond, on ten cores of a shared
machine. Delays are the small batches', counted from when each was due.

| Layout | Bulk rows/s | Worst delay | Commit |
|---|---|---|---|
| RocksDB, one column family, everything through the memtable | 0.8 to 1.1M | 3 ms | one row |
| Two column families, bulk ingested as files | 1.8 to 2.3M | 26 ms | one row |
| Two databases, bulk ingested as files | 1.5 to 2.3M | 5 ms | one row |
| One column family, files ingested at commit | 2.2 to 2.6M | 10 ms | 294 ms at 30M rows |
| lsm-tree (fjall's engine), two trees | 1.3 to 1.8M | 116 ms | one row |
| lsm-tree, one tree | 0.3M | 293 ms | one row |

**The first was chosen**, though it stages slowest of the RocksDB layouts. The job needs 17,000 rows a
second, so staging speed is not what we lack. Its commit does not grow with the transaction, a session can
read what it has staged, and one compaction sees both kinds of version, which collecting garbage needs. At
60M rows it staged 563,000 to 581,000 rows a second, and no small batch waited more than 13 ms.

## Wrong guesses

- *Small and bulk writes belong in separate column families.* Ingesting a file stops every writer of the
  database while the manifest syncs: with 10 ms added to each sync, the worst delay was 42 ms, against 4 ms.
- *A pure Rust engine would do.* lsm-tree held writers up for about 100 ms with no bulk load at all.
- *The engine's own stalls will pace a bulk load.* They stop small writers too, for 220 to 424 ms. They are
  off, and bulk writers wait in `admit_bulk` instead. One is left as a backstop, at five full memtables.
- *RocksDB's timestamps can do our versioning.* Once their low-water mark passed an open transaction, only
  its uncommitted version was left.
- *Memory is the cache plus the memtables.* The spike was given 384 MB and used 570. See entry 15.

Ingesting files was later given a real trial, and lost ([68](068-files-against-the-memtable.md)).

## What it costs

RocksDB takes over half an hour of processor time to build, and cannot run inside the simulator. So the
store speaks to a narrow `Engine`, with a second implementation whose files are on the simulated disk.
