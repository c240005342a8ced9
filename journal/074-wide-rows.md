# Waiting for wide rows, and not waiting behind reports

- **Topic:** Memory

**Problem.** [Entry 56](056-what-sessions-hold.md) left the memory bound broken: a stored row's size is known only once its block
is unpacked, and fifty readers of 15 MB rows took a replica to 2,375 MiB.

**Options.** Only the last was built.

- *Charge each statement for its table's widest row.* One wide row would put all the table's small transactions in single file.
- *Keep wide values in RocksDB's blob files.* The reader would still not know a size beforehand, and sweeping, scrubbing and disk
  accounting would all have to learn of a second kind of file.
- **Remember where the wide rows are.** Whoever writes a row of more than 256 kB first notes its key and size in a
  [bounded list](../crates/types/src/wide.rs), which is one of the store's own rows. A statement asks the list about its keys. In a
  store that has never had such a row, that is one load of a word that never changes.

A statement claims five times the row's size for one batch, and keeps the claim only while a wide row is really on its way. Holding
it for the whole statement is simpler, but an hour's report over one wide row would then stop all other readers of wide rows.

**Measured.** Fifty rows of 15 MB with a short row between each two, and fifty clients on each node at once. Peak MiB, with budgets of
954 (primary) and 732 (replica); one run each, on a very busy machine.

| Each client | Primary, before | after | Replica, before | after |
|---|---|---|---|---|
| reads a wide row by key | 1,003 | 220 | 1,280 | 220 |
| reads a range with two | 2,167 | 236 | 1,559 | 265 |
| reads the short row after one | 1,437 | 279 | 328 | 231 |
| sums the lengths of five | 1,270 | 305 | 1,445 | 289 |
| sorts a range with one | 814 | 405 | 910 | 312 |
| updates one | 2,417 | 436 | 677 | 373 |
| inserts over one, ON CONFLICT | 2,404 | 455 | 403 | 387 |

The first two crowds took 3 and 4 s where they had taken 2 and 1.

**What the first version missed.** An INSERT reads the row that is in its way: the last line was still 2,569. And most of the sorts
failed for lack of memory (31 of 100 had before), since a sort that is only waiting still takes a share of the pool. Reports that may
meet wide rows now start from [a line of their own](../crates/query/src/engine/admission.rs), fewer at a time, and none failed. Short rows
also shared blocks with the wide ones after them, so a wide row now begins a block.

**Brief queries.** A read by key never was a report. But `count` or `sum` over a hundred keys is one, and waited for one of the twenty
places. The plan is now optimised first, which shows its key ranges, and one that reads under a megabyte has four more places.

**Still weak.** The list never forgets, and past 1,024 entries it takes in ordinary rows too. A cursor that lands next to a wide row
may still unpack it for a moment, unclaimed. Values that a statement computes are not counted.
