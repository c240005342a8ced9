# What small transactions wait for during a job

- **Topic:** The store

Their p99 during a job was three to four times what it is without one, and the aim is twice. We suspected the cores, the
store's write group, the applier and the disk. **It is the disk, when several stores share it.** Nothing that we tried mends that.

## How we know

Timers around each step of a commit, on 32 cores, at 40,000 a second, with two decoders and a job of 2.4M incompressible rows in key
order. One run each; one core may have been busy with something else.

| Replicas on the disk | Written, GB/s | Idle | The WAL's write, mean ms | Its sync | Then, to the decoder's confirmation | Orders' median | Their p99 |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 0 | 0.4 | 41% | 0.1 | 1.0 | 1.0 | 8.6 | 27 |
| 3 | 1.0 | 29% | 0.2 | 3.6 | 3.0 | 24 | 73 |

With three replicas, 277 syncs took over 10 ms, and only 11 writes to the store did. The median triples along with the p99, so
this is a queue, and not a rare stall. Tracing the device, in the last run below, showed that four fifths of the bytes were flushes and compactions,
and that requests to discard deleted files were outstanding for three tenths of the time. With no replica on the disk, the p99
before the job was 11 to 15 ms, so there the aim is about met.

## What was tried

| | Three replicas: orders' p99, ms | Job, s | None: p99 before the job | During it | Job, s |
|---|--:|--:|--:|--:|--:|
| As it is | 73 | 18.1 | 15 | 27 | 12.8 |
| Old files deleted one by one, at 400 MB/s | 68 | 18.0 | 13 | 26 | 13.4 |
| Compactions, helpers and reports under `SCHED_IDLE` | 56 | 17.8 | | | |
| Compactions at idle I/O priority | 56 | 17.7 | 11 | 23 | 12.4 |
| Files written 64 kB at a time, not 256 | 52 | 22.5 | | | |

None was kept. Paced deletes were the favourite, since the slowest syncs in the trace nearly all lay behind a discard; but
the same bytes must be discarded all the same. The two priorities may be worth a fifth. But these runs cannot tell that from
chance, as the p99 before the job ranged from 31 to 55 ms with three replicas, and either could starve a thread that holds a lock.
Smaller writes only slow the job, which then waited 6.5 s for compaction, and took the worst lag from 49 ms to 142.

What would help is [writing less](069-what-a-job-writes.md), or a disk for each store. The runs of 12M rows, with a p99 of 150 to 550 ms, were
not repeated, so that they have the same cause is an inference.

## Why each night was slower than the last

Three jobs of 60M rows, one straight after another, took 337, 416 and 457 s. We ran three of 4M rows under `--memory 256MB`, on an overloaded
machine. The first took 36 s, and the others about a minute. They waited 0.7, 10.7 and 11.4 s for compaction. The sweeper
was still removing what the night before had replaced: one sweep took 76 s, and its compactions held up those that empty the
first level. It also carries the new job's rows down to the last level, where they cannot yet replace anything.

That is about half of the slowdown, and the machine's load may be the rest. At full size a block cache that no longer holds the
index may add to it. We left the sweeper alone: making it wait for a job would keep three versions of each row on disk, and nights
that are a day apart do not meet.
