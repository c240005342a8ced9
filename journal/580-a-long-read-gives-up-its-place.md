# A long read gives up its place

- **Topic:** SQL

## The problem

A short plan's run never leaves its thread, and may fetch 64,000 rows. The foreground had a thread for each core, first come first served, and grew only
when all had been stuck for 20 ms. So beside twelve connections that read 3,000 rows each, a read by key took 60 times as long as on a standby. Every other
cause of slowness, such as a wait for the disk, became everybody's p99 in the same way.

## Options

The first four were ruled out by reasoning, and have no numbers.

| Option | Why not, or why |
|---|---|
| Send plans that are slow on average to the background | That pool is first come first served too, shares its priority with reports, and keeps a session for six polls. A pool of connections hands that session to any page next. It also misses the one common key among rare ones |
| Make runs yield | A run is a recursion over an arena, with calls of the source's functions in it |
| Any poll over 1 ms by the clock loses its place | On a busy machine a preempted thread looks long. Its relief adds to the crowd, and that feeds on itself, as in [185](185-two-pools-of-sessions.md) |
| `preadv2` with `RWF_NOWAIT`, to learn of a miss of the page cache | It covers neither RocksDB nor locks |
| Long plans wait for one of as many turns as there are cores, and then run where they are and give up their places | Built, and failed: see the figures. The likely cause is that threads swap roles, so the one that watches the sockets has just computed for long, and the kernel is slow to wake it |
| **Count work, and ask the kernel about the rest** | See below |

- A run that has done about 500 lookups gives up its *place*, and a spare thread takes over the queue.
- A plan whose last two runs were long has its next in a third pool, of a slightly lower priority, with a thread for each core. That bounds the threads, their memory, and
  what long reads take from replication. The less long go first there. The planning of a report at its Parse goes there too.
- When no place is free, the deputy reads `/proc` for each thread that is in the same statement as a millisecond before. One that is blocked, or has had another millisecond of
  processor time, loses its place. One that only waits for a processor keeps it. This covers the disk, locks, planning and whatever else never counts its work.
- On a replica a session is back in the foreground as soon as its report has ended.

The polls without a place are bounded by the queries' memory, one for each 16 MB.

## Figures

Two connections read by key beside twelve that read 3,000 rows each, of 400,000. Both servers had the same three cores of a very busy machine (load 100 to 180), and
the build was the quick one. Every thread was at the lowest priority, so the pools' priorities had no effect. Times are in ms.

| | Mean | p99 | The standby's mean | Ratio |
|---|--:|--:|--:|--:|
| Before | 11.7 | 56 | 0.31 | 38 |
| Turns, and giving up the place | 35.7 | 129 | 0.20 | 183 |
| **A third pool,** in two runs | 0.22, 0.11 | 4.5, 0.9 | 0.16, 0.23 | 1.4, 0.5 |

Beside a runaway report, a cross join, the ratio was 1.1 before and after. Lag beside it, and reads that wait for a disk, were not measured.
