# Wide rows took a replica over its least budget

**Fixed.** [A decoder of PostgreSQL](wide-rows-exceed-postgres-decoder-memory.md) has a file of its own.

- **Kind:** Memory and delay
- **How it showed:** After one transaction of eight rows of 15 MB, a replica had held 220 MB of 160.
  [A decoder of voters](wide-rows-exceed-decoder-memory.md) did the like.
- **Cause:** A row was one block of RocksDB's. A compaction holds a block of each file that it reads, and two more of the one that
  it writes, while a stager held three copies of the next row. The allocator kept freed copies for half a second.
- **Fix:** The engine stores a value of over 260 kB [in pieces](../../crates/store/src/engine/rocks/pieces.rs) of 64 kB, and its cursors put them
  together. So flushes and compactions hold no wide row. What is left is one copy on the bulk lane, two in the one stager that has the turn, and one in the
  vacuum's cursor. Decoders, and replicas with less than the default budget, now free blocks of 2 MB at once, as voters do.
- **What was tried:** Staging wide chunks one at a time was enough only for rows of 5 MB. RocksDB's blob files gave up to 183 MiB, and neither the scrub
  nor the sizes that the vacuum goes by would cover them.
- **Test:** `the_widest_rows_fit_a_replica` in `tools/e2e/tests/e2e/follower_memory.rs`. In `crates/store/src/engine/tests.rs`, three tests hold wide values
  to the engine's promises: for every kind of cursor, amid compactions and crashes, and for giving their room back.
- **Cost:** Format 7 has a new kind of entry, on voters too; no sample has so wide a row. Each step of a cursor looks at its entry once more, which was not timed. A wide row is
  written no faster than memtables are flushed, but bulk writers no longer wait for compactions after it. Pieces that a crash has left without their head stay until
  [a sweep](wide-garbage-leaves-pieces-on-disk.md) finds them. The pages of blocks of 2 MB are fetched anew each time.

| A replica's peak in MiB, under 128MB and 32MB, which is 152 | Before | Now |
|---|---|---|
| 8 rows of 16.7 MB | 134 to 264 | 101 |
| 32 rows of 16.7 MB | 166 to 321 | 100 |
| 32 rows of 5 MB | 121 to 138 | 76 |
| 160 rows of 1 MB | 91 | 81 |
