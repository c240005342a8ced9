# The whole night

- **Topic:** Regions

**Problem.** Each part of [the job](001-the-job.md) had been measured, but never all at once, at full size, for the full hour, on
separate machines. [The benchmarks](244-earlier-benchmarks.md#the-whole-night) have the figures. This is what the runs taught.

## Fitting it on 25 GB

A rehearsal of 93 s, with 3M rows and every option, passed with a worst lag of 473 ms. It gave about 170 bytes in a store for an
ordinary row, and 110 in a spool. So 60M rows, twice in the store and once in a spool, need 27 GB before retention.

| Option | Verdict |
|---|---|
| Fewer or narrower rows | Not the job. |
| Repetitive rows throughout | Fits, but the links carry a few MB/s, and the store nearly fits under a cap of 4 GB. |
| Load repetitive rows, and write ordinary ones | **Chosen.** All that is streamed, staged and compacted is ordinary. Only the job's reads are cheaper. |

We reckoned on 22.5 GB. Replicas that kept up took up to 21.6, and those that fell behind up to 25.1.

## The primary's memory was the bottleneck

The first start sank to about 30,000 small transactions a second. **Wrong guess:** 256 connections, which batch less than 64. On new
tables they did cost more than a quarter, 80,734 and 69,431 a second flat out against 112,747 and 96,485, but that is still plenty.
Then the same night was run on the same machines with nothing changed but `--memory`:

| The primary's `--memory` | Small transactions a second | Job time | Peak memory |
|---|--:|--:|--:|
| 1GB, then the default | 40,000 at first, and mostly 20,000 to 30,000 in the second half | 860 s | 517 MiB |
| 4GB | 40,000 | 283 s | 1,564 MiB |

In a second night on those tables, with 1GB, the primary read 470 MB/s from the page cache in 127,000 calls a second. Its profile was
led by the kernel, by unpacking blocks, by searching indexes and by evicting from the cache. The default is now a quarter of the
machine's memory, from 1GB to 4GB. Shorter nights had never grown a store large enough to show it on 8 cores.

## A job can outrun a replica

Nothing slows a job for a replica's sake. At 212,000 rows a second, replicas used 2.1 to 3.2 of their four cores on average, and kept up.
At 260,000 they used 2.4 to 3.7, and two fell behind, so that everything after the commit waited, for up to 50 s. Until the commit their
lag was under half a second, and their status had been saying that the job arrived faster than it was staged.

**Wrong guess:** that the newer build's replicas cost more. Twenty-four replicas ran each build in turn, on the same stream, half of them
the newer first. They took 1.68 cores with the older and 1.70 with the newer, two fifths of it for compaction. The machines vary instead:
with the newer build, the same primary wrote about 130,000 rows a second ten minutes after it had written 260,000.

A later run, on other machines, left two replicas behind in the same way at 196,000 rows a second. Only the newer builds have shown
it, and they were compared only with cores to spare, so a cost that appears on a full machine is not ruled out.

Reports and stagers are equally niced, so we tried reports at 16 in place of 10. Two replicas, one of each, followed one stream on two cores
each, and then on one. The worst lag was 114 ms against 42, and 144 against 108, and the slowest report took 16 s against 9. Neither replica fell behind the
job, so the trial missed the case that it was meant for, and showed only the price. It was not kept.

So give replicas cores for the fastest that a job can go, or pace the job.

## Where the spikes came from

Beside the nodes, a separate program on each machine sent one byte back and forth to its upstream, and from the load to every node.
It also timed a sleep and a sync. In the hour, a byte was over 100 ms late 112 times, and over 500 ms late 17 times. No sleep was ever late,
and one sync was. Lag passed half a second in 19 spells, and 15 of them came within a second of a late byte. The four that passed 1 s:

| At | Lag | The probe |
|--:|--:|---|
| 1,026 s | 1,007 ms | 502 ms from one decoder, whose followers turned to the other |
| 1,102 s | 1,564 ms | Nothing |
| 1,210 s | 1,004 ms | 1,001 ms from the same decoder |
| 3,282 s | 1,065 ms | 1,702 ms into the late region |

The probe has connections of its own, so it misses a stall of any other, the lag meter's included. The 1.56 s and the 2.00 s look alike:
one replica, 22 and 43 s after large commits, which neither changed its upstream nor complained. That fits a stall of the meter's
connection. It also fits a pause in the replica as it sweeps. We could not tell which.

In the first flat-out night, one region's lead changed its upstream in a stall two seconds before the job's commit. That opens a new bulk
lane, and probably made the 961 ms. The hour's job was on every replica within 100 ms or so of its commit: the chart shows nothing there.

## Smaller things

- `freshet verify` took 204 to 266 s for 66M rows, with the machines idle: a round trip for each piece. Pieces now grow, and it takes 59 s.
- `freshet bench` sent orders to the first host of a URL, whatever `target_session_attrs` said. That is fixed.
- A replica that was seeded in mid-job blamed its link for the job's remaining 29 minutes, though it was not behind. That is fixed.
