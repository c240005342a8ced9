# Where the night's time goes

- **Topic:** Regions

**The question that only separate machines can answer.** In the whole night at full size, how far are the job and its lag from the hardware's limits, what are the machines
doing meanwhile, and why is the last replica last? Fifteen copies of 20 GB fit neither one machine's disk nor its cores.

**The answer.** Eleven replicas stayed within 0.32 s. The twelfth reached **1.47 s, which misses the target of 1 s.** Its host had taken a quarter of its processors, and its
background work did not give way. The job took 18 times its limit, because the primary paces it. Every answer was right, and `freshet verify` agreed on all 14 copies.

## The run

One run of `6b3d3177`, with [391](391-the-whole-night-again.md)'s 18 machines, links and commands, and seed 4. The built-in primary took 40,000 small transactions a second, one job of 60 million
rows with 5,000 savepoints, and 300 jobs that committed together. Twelve replicas of four cores served reports: four at home, four 60 ms away and four 80 ms away, over 1 Gbit/s.
Every 2 s each machine recorded `/proc/stat`, its disks' and links' counters, each thread's `schedstat` and its node's `/status`. Processors differ between machines, and the links are tunnels on the same cores.

| Phase | Took | Limit | How the limit was counted | Half of the replicas | 90% | The last |
|---|--:|--:|---|--:|--:|--:|
| Filling 66 million rows | 106 s | 8 s | The 0.9 GB that cross a far link, as these rows compress 23-fold | | | Never over 0.17 s behind |
| The job | 903 s | 51 s | Its 6.0 GB, with the 300, on what the small transactions leave of a far link: 117 MB/s | | | |
| A job's commit, until visible; the worst of 301 | 1.47 s | 0.08 s | The far round trip: one way for the commit, and the meter's answer back | 0.19 s | 0.24 s | 1.47 s |
| From that commit to the first report of it | 15.9 s | 0.2 s | That, and a usual report | 2.3 s | 3.4 s | 15.9 s |

| Single requests, during the job | Typical | Slowest 1% | Limit |
|---|--:|--:|--:|
| Lag at home, but for the last replica | 6 to 11 ms | 21 to 49 ms | 2 ms |
| Lag 80 ms away | 87 to 88 ms | 130 to 132 ms | 80 ms |
| Lag on the last replica, which was at home | 16 ms | 869 ms | 2 ms |
| A small transaction | 11.6 ms | 260 ms | 4 ms, for two round trips |

| Share of all cores during the job, % | Computing | In the kernel | Of those two, the links | Waiting for the disk | Idle | Taken by the host |
|---|--:|--:|--:|--:|--:|--:|
| The leader, 8 cores | 55 | 25 | 7 | 2 | 17 | 1 |
| Its followers, 5 | 32 | 19 to 20 | 5 | 2 | 37 to 38 | 8 |
| The decoders, 3 | 9 to 11 | 25 to 27 | 11 to 12 | 1 | 54 to 59 | 5 to 7 |
| Eleven replicas, 4 | 21 to 33 | 15 to 24 | 4 to 8 | 1 | 40 to 58 | 1 to 6 |
| The last replica | 34 | 22 | 5 | 1 | 23 | 21 |
| The same, in the 35 s as the 300 committed | 42 | 30 | 5 | 0 | 2 | 25 |

Decoders and replicas were idle for want of input. A far lead took in 15 MB/s of its link's 125, and no disk wrote over 125 MB/s of the 1,900 or more that it could.

## Why the last were last

- **The last replica was a slower machine,** with no more work than the others. At the worst moment 1.43 s of its lag was applying. Its appliers then had 0.52 of a core, while compaction had 0.45,
  the stagers 0.45, flushes 0.19 and the vacuum 0.16. Compaction and the vacuum could have waited.
- **The first report after a job is every replica's long tail:** 1.3 to 3.4 s, where the same report usually takes 0.03 to 0.13.
- **The job waits for the leader,** which said that it was pacing in 393 of 439 samples. Sessions of small transactions took 2.1 of its cores, and compaction 0.7. Filling, which nothing paced, wrote nine times as many rows a second.

## What follows

Typical lag far away is within a tenth of its limit, so the gains are in the tails and in what a replica spends. Applying small commits is a replica's largest cost, at 0.3 to 0.65 of a core.
The pacing is the built-in primary's, which users behind PostgreSQL never meet, so it is left as it is.

A commit's trace put 50 to 63 ms on the links of replicas at home, whose whole lag was 6 to 11 ms. The stage `link` compares two machines' clocks, so that is probably their difference. It was not traced.
