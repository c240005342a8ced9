# Scans by column, with no cache of columns

- **Topic:** SQL

**The problem.** Reports were fast only on data that stood still. [Zones](094-zones.md) keep decoded columns until a commit writes there, so 100
scattered updates a second emptied the cache, and TPC-H took 2.7 times PostgreSQL's time. With segments, a table is mostly immutable files, and a
few rows in RocksDB: the delta. The figures are in [the benchmarks](244-earlier-benchmarks.md#reports).

**Key order stays.** Giving a segment's rows first and the delta's afterwards looks cheaper. But the replaced rows must be struck out, which copies
each column once, and so does patching the delta in. With the order kept, no plan changed, and tests compare the two paths row for row.

**No cache of columns.** We had expected to need one. A number decodes in 0.9 ns, so we built none, and scale 10 needs no more memory for its scans
than scale 1. Zones remain for tables with no segments.

## Which version shows

| Where | How | What is remembered, beside the segment's index |
|---|---|---|
| One segment, and the delta | Each key of the delta is located in the segment. No other key is read | Where each key lay. Otherwise 6,000 changed rows among 6M would have every scan decode most pages of keys |
| Up to eight segments | Their keys are merged, and the delta is patched into the result | The merge, as ranges of versions |
| More, or a large delta | All are merged as they are read | Nothing |

What is remembered depends only on immutable files, so nothing ever has to invalidate it.

The first count and sums after a job over 5M rows, in ms, on four cores. A PostgreSQL standby took 320 to 440, and later runs take 13 to 31:

| | Job in key order | In random order |
|---|--:|--:|
| Merging key by key | 141; 175 | 566 |
| Leaping over keys that two segments have in common, by comparing their pages' bytes | 44; 45; 46 | |
| Also reading each segment's share of a batch at once, and comparing keys with no branch | 38; 38; 70 | 637 |

**Random order is a miss,** and the last step, which was meant for it, did not help. Each row costs 200 to 450 ns of processor time, where a trial
on integer keys had promised 69. The profile is flat, over the heap, the cursors and the pages of keys. Sorting keys in chunks, and merging before the commit, are
untried. Reports stay that slow until the fold ends, which took 20 s or more.

**A wrong guess.** At first a stretch ran on until the next segment began. Two neighbours that overlap by a few keys were then merged for their
whole length. We blamed that when a first run of TPC-H was twice as slow as one after a restart, and mended it. But the next build showed a like
gap, on queries that hardly scan too. Much of it was the machine.
