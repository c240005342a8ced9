# Wide rows take replicas, and decoders of PostgreSQL, over their least budgets

**Open.**

- **How it showed:** After one transaction of eight rows of 15 MB, a replica had held 220 MB of 160.
  [A decoder of voters](bug-wide-rows-exceed-decoder-memory.md) did the like, and is mended.
- **Cause:** A row is one block of RocksDB's. A compaction holds a block of each file that it reads, and two more of the one that
  it writes, while a stager holds three copies of the next row. A decoder of PostgreSQL holds the row as text, translated and packed:
  167 MiB for two jobs with rows of 15 MB.
- **What was tried:** Wide chunks are now staged one at a time, and a memtable that one has stretched is flushed before the next. That
  is enough for rows of 5 MB. RocksDB's blob files, which keep such values out of compactions, gave 138 MiB for 16 rows of 15 MB but 183 for 64
  of 16.7 MB, and 155 even with an allocator that gives everything back at once. They were left out, since the scrub and the sizes that
  the vacuum goes by would not cover them.
- **What a fix needs:** Store a wide value in pieces.
- **Test:** `the_widest_rows_fit_a_replica` in `crates/freshet/tests/e2e/follower_memory.rs`, which is expected to fail.
- **Cost:** A chunk of over a sixty-fourth of `--memory` is staged by one stager at a time, and may cost a flush.

| A replica's peak in MiB, under 128MB and 32MB, which is 152 | Before | Now |
|---|---|---|
| 32 rows of 5 MB | 169 | 121 to 138 |
| 32 rows of 8 MB | 221 | 206 |
| 16 rows of 15 MB | 251 | 199 to 251 |
| 8 rows of 16.7 MB | 225 | 239 to 264 |
| 32 rows of 16.7 MB | 260 | 225 to 321 |

The peaks follow the timing of compactions, and each figure from before is of one run.
