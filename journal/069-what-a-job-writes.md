# What a job writes, and what that does to commits

- **Topic:** The store

## Where the cost is

With three replicas and 40,000 small transactions a second, a job slowed those and filled the disk's queue. By thread, in
microseconds for each row of a job that runs alone on a quiet 32-core machine, before the change below:

| Order | Rows/s | Session | Its helpers | Packing and staging | Compaction | Compaction's bytes |
|---|---|---|---|---|---|---|
| Key, 5M rows | 311,000 | 2.8 | 3.4 | 2.2 | 5.9 | 698 |
| Random, 4M rows | 182,000 | 4.8 | 24.1 | 3.0 | 9.7 | 1,205 |

A row takes 182 bytes on disk. Every replica pays for staging and compaction again, so compaction is the largest part of a
cluster's bill. In its profile LZ4's compressor takes a quarter and decompression 7%; the rest is flat. The primary's
status never once said that a job was waiting for compaction: what compaction costs is other people's latency.

## Looking for a design that writes less

The store alone, as a model of 60M rows at a twenty-fifth of the size (rows, memtables, levels and files), with a small
transaction for every four rows. One run each on a loaded machine; runs differ by about a tenth. Bytes written, and
microseconds in the background, for each row of the job:

| Design | Key order | Random order |
|---|---|---|
| As it was | 1,267; 12.4 | 1,600; 15.3 |
| Compactions cut their files between tables | 1,186; 12.1 | 1,562; 15.2 |
| Tiered (universal) compaction | 1,354; 12.3 | 1,333; 12.1 |
| No merging within the first level, and LZ4 at stride 2 | 1,226; 10.9 | |
| That, with files cut between tables | 1,150; 10.6 | 1,857; 16.8 |
| Fixed level sizes, which keep the job off the old rows; cut between tables, stride 2 | 1,060; 9.6 | |
| No merging within the first level, stride 2, twice the base, files a third the size | 1,225; 13.0 | 1,702; 19.1 |

None is a different order of cost, and each has a price. Cutting between tables makes a file for every table in every
level. Tiers tripled the time to scan hot rows in random order. Fixed sizes must be steered by hand as a store grows.
Choosing compactions ourselves is no way out either: RocksDB never moves a file unmerged on request if there is a filter.
Small files made a lookup cost 80 µs instead of 35 while only 400 could stay open, and 31 once all could.
Ingested files are in [68](068-files-against-the-memtable.md).

## What was kept

- Files go to the disk 256 kB at a time, each piece after the last, and are not preallocated.
- LZ4 at stride 2. Strides 4 and 8 made files 11% and 15% larger, against 3%, and were hardly quicker.
- Files of about 16 MB, not 48. The base level is no larger than one old file, so little could leave it unmerged. And
  deleting 48 MB took 11 ms on this disk, which discards. Four times as many files may now stay open; where the process
  may not open that many, files keep their old size.

Quiet machine, three replicas, 40,000 small transactions a second, 3.5M rows in key order, the three settings in turn:

| | Job, thousand rows/s | Small p99 during it, ms | Lag p99, ms | A replica's compactions, s | Their MB |
|---|---|---|---|---|---|
| Before | 127, 159, 158 | 46, 69, 136 | 31, 16, 20 | 43, 36, 35 | 2,913, 2,979, 2,945 |
| Small pieces, stride 2 | 167, 153, 173 | 36, 55, 104 | 13, 16, 16 | 36, 31, 29 | 3,045, 2,629, 2,682 |
| **And 16 MB files** | 175, 161, 191 | 36, 57, 44 | 12, 15, 13 | 23, 26, 26 | 1,967, 2,285, 2,249 |

The first run lost processor time to its host. The last two rows also had one more thread for flushes and one for
compactions, which were not kept. **Do not expect the saving in bytes at 60M rows.** With these files and this stride, the
model above wrote 1,277 bytes a row in key order and 1,695 in random order, no fewer than before, in 11.0 and 14.4 µs.

**A miss:** before the job, the small transactions' p99 was 9 to 18 ms. We wanted at most twice that, and have three to
four times. All the nodes shared one disk.

## Draining a backlog

A replica was paused for the whole of a job, and timed from when it resumed until it showed the commit. In key order the
primary took 16.1 s and the replica 4.2; in random order, 22.0 and 3.9. That is one run each, before the change, and
nothing needed mending. But a replica may put off its compactions for a while, and did; a far longer backlog would drain
at their pace, which was not measured.
