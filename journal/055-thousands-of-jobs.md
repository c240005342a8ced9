# The primary's memory under thousands of jobs

- **Topic:** Memory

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

**Still over.** A connection in a large transaction then held about 250 kB that no budget counted. We guessed that stacks
were the largest part, and meant to parse on a shared stack and to shrink the block cache as connections grew.

## What a profile showed

The guess was wrong. With rows of 3,400 bytes, 3,000 jobs peaked at 1,650 MiB. jemalloc's heap profile of a smaller run, which
peaked at 1,586, had 1,017 MiB allocated at one moment:

| MiB | Held by |
|---|---|
| 560 | Batches of changes, against a share of 89 |
| 113 | The block cache, as budgeted |
| 124 | Each session's future and its Tokio runtime |
| 41 | Buffers for requests |
| about 50 | Parse trees |

Stacks were another 234 MiB, outside the heap. The batches had long been in the store. A statement's view shows the transaction's
own changes, so it keeps alive the batches that were on their way when it began, and thousands of statements then queued for a turn.

Now a batch is counted until it is dropped, not until it is sent. When half the share is in use, a large transaction lets its
batches reach the store before it takes a view. With that and [the sessions' budget](056-what-sessions-hold.md) the plateau fell to
about 610 MiB, but the first seconds still peaked at 1,186: every job was then a small transaction, going on 16 rows at a time,
and 16 such rows are 54 kB before and after. Out of turn, a batch now ends at 8 rows or 2 kB.

| One run each, on a shared and very busy machine | Peak before | Peak after | Jobs' time before | After |
|---|---|---|---|---|
| 3,000 jobs of 2 MB | 1,650 MiB | 718 MiB | stopped at 74% after 83 s | 17 s |
| 300 jobs, with lists of 2,000 keys | 928 MiB | 494 MiB | 12 s | 9 s |

The budget is 954 MiB. The load on the machine differed between the runs, so the times say only that nothing got much slower.
