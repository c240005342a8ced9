# The primary's memory under thousands of jobs

**Problem.** With 3,000 connections each in a transaction of 2 MB, the primary peaked at 3.6 GB against `--memory 1GB`.
The changes themselves were within their share. What was not counted was everything else that a busy session holds.

Each figure is one run of 3,000 jobs of 600 rows beside 5,000 small transactions a second, on a shared machine, in MiB.
Most were stopped after 18 to 24 s, on the plateau; the peak comes later, as the jobs end, and is about 100 higher.

| | Resident |
|---|---|
| Before | 2,504 (peak) |
| Statements take turns | 1,826 |
| The same, with no thread caches | 1,050 |
| The same, with 2 to 16 objects in each size of a thread's cache | 1,198; peaks of 1,279 and 1,343 in longer runs |

With 300 jobs of 3,000 rows the peak went from 700 to 544.

**Turns.** A statement in full swing holds a page of its scan, up to 512 kB, and a batch or two. Only 14 at a time may do so
under the default budget; the others drop their pages and queue. Admitting whole statements would have been simpler, but one
that waits for a lock or for its client could then keep out the very statement that it waits for, and 14 long ones would keep out
everybody. So a turn lasts 16 batches, and ends at any such wait. A small transaction never queues: it goes on 16 rows at a time.
Side by side, the jobs had ended after about 50 s with turns and the other work of that hour, and not after 60 s without.

**Thread caches** were 260 kB for each connection. The smaller ones cost small transactions nothing that we could measure
(183 µs against 189). Switching the cache off in all but the first few hundred threads would save 150 MiB more, but the
allocator's crate offers that only through `unsafe`.

**Publishing.** `ArcSwap` visits every thread at each store, and the store publishes for every group and every run. A lock
around a pointer replaced it. That was not measured alone.

**Still over.** A connection in a large transaction holds about 250 kB that no budget counts. About 90 kB of it is stack,
probably touched by the parser, and never given back. So 3,000 of them need `--memory` plus 0.4 GB. COPY, and statements that wait
for a lock in the middle of a batch, are not bounded by turns either. Next we would parse on a shared stack, and shrink the
block cache as connections grow.
