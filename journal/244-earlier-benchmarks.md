# Benchmarks of the builds before 0.1.0

- **Topic:** Accounts

This was the manual's page of benchmarks until the release. [Performance](../docs/performance.md) has the current figures.

Every run that was made of a scenario at the named commit is listed, the worse ones too. "32 cores" and "8 cores" are
virtual machines with AMD EPYC processors, whose speeds vary. Unless a section says otherwise, the load and all the nodes
share one machine and one disk, reports run on the replicas, and every answer is checked. Sizes are before compression.

**Only the first section is about voters.** Those that name no later commit were measured at `e46423e` or before, when a decoder held a commit's second copy.
Unless a section names a commit after `f6fbb40`, its figures are also from before the fixes that followed that one, some of which [cost speed](245-changes-before-the-release.md#what-the-fixes-cost).
[The journal](220-what-the-fixes-cost.md) has `f6fbb40` and `9e84e1cc` in turn.

- [Voters](#voters): failover on separate machines, and what three copies cost
- [The whole night](#the-whole-night): everything at once, at full size, on separate machines
- [Side by side](#side-by-side): today, the baseline and PostgreSQL, and how far each target and physical limit is
- [The primary alone](#the-primary-alone)
- [Small transactions beside jobs](#small-transactions-beside-jobs): admission control, with 1 to 3,000 jobs
- [Lag through the night](#lag-through-the-night)
- [Three regions](#three-regions), on separate machines
- [A small replica](#a-small-replica): jobs against two or four cores, with segments and without
- [Reports](#reports): TPC-H under writes, and the first aggregate after a job
- [A replica's speed](#a-replicas-speed)
- [Behind PostgreSQL](#behind-postgresql)
- [The baseline](#the-baseline), beside PostgreSQL's replicas

## Voters

### Failover

Three voters of 8 cores, two decoders, two replicas and the client each had a machine, with 2 ms between any two. The load was
40,000 small transactions a second on 64 pipelined connections, beside a flat-out job of 4M rows that began again whenever it
ended. The client asked each voter twenty times a second whether it took writes, as a load balancer might. One that only has
[the URL](../docs/primary.md) can take up to its `connect_timeout` longer. Each cell has three runs, made before `f8b0054`, to the nearest 0.1 s.

| Fault | No commit for, s | Slowest commit that was answered, ms | Worst lag, ms |
|---|---|---|---|
| The leader is destroyed | 1.4, 1.4, 1.4 | 35, 34, 44 | 18, 14, 29 |
| It loses power | 1.1, 1.1, 1.0 | 45, 126, 58 | 17, 13, 1,085 |
| It is paused | 1.3, 1.1, 1.3 | 144, 228, 63 | 21, 11, 14 |
| It is cut off from nodes, but not from clients | 1.4, 0.9, 1.0 | 130, 212, 74 | 18, 15, 12 |
| A follower loses power; is paused; is cut off | 0 | 55; 96; 69 | 14; 13; 15 |
| A decoder, the same | 0 | 48; 46; 49 | 391; 1,152; 16 |
| Each voter in turn is restarted while it leads | under 0.2 | 57, 61, 124 | 12, 11, 10 |
| All three lose power, and are started 2 s later | 3.7, 3.4, 9.5 | | |

In the last run a leader was back after 4.2 s, but the client, which had no keepalives, hung on its dead connections. No replica
copied a store. A new voter copied 1 GB under this load, and delayed no commit by more than 31 ms.

Every writer found all its acknowledged commits after every fault. `freshet-audit` ran beside the load twice, for 53,000 commits and
362,000 snapshots, and found nothing lost, wrong or taken back. It failed the second run for freshness, on a voter that had been
destroyed and that we did not replace in time.

A third run, at `17bd8bf`, stopped commits for 1.3, 1.0 and 1.4 s when the leader lost its power and its disk, was paused and was cut off,
and for 3.4 s when all three lost power. Removing the leader, adding it again and a rolling restart each took under 0.2 s. The audit passed.

**An hour** of the same load, with no faults, had no election. It committed 144M small transactions and 150 jobs, at 168,000 rows a second.
The slowest commit took 84 ms, and the worst lag on its one replica was 111 ms.

### What three copies cost

`e46423e` and `1b80b66` took turns, three times each, with every node and an outside load generator on one idle machine of 32 cores.
A small transaction changes three rows in one round trip, on 256 connections. The job has 1.5M rows, and runs beside 20,000 a second.
One voter has since come to [sync twice](bugs/lone-voter-drops-a-damaged-tail.md) for each group of commits.

| | Two copies, then | Three voters | One copy, then | One voter |
|---|---|---|---|---|
| Flat out, thousands a second | 62.4, 65.1, 62.7 | 59.3, 60.6, 58.3 | 83.5, 90.7, 75.3 | 85.2, 82.8, 84.2 |
| Median latency at 20,000 a second, ms | 2.79, 2.70, 2.72 | 2.87, 2.69, 2.90 | 2.18, 2.08, 2.23 | 2.12, 2.29, 2.09 |
| The same during the job | 4.5, 4.4, 4.5 | 5.1, 5.8, 5.9 | 3.1, 3.4, 3.5 | 2.9, 3.2, 3.0 |
| The job, s | 5.7, 5.6, 5.8 | 6.6, 6.4, 6.3 | 5.6, 5.8, 6.2 | 5.5, 5.6, 5.4 |
| Median lag, ms | 1.8, 1.8, 1.8 | 2.9, 2.8, 3.0 | 2.6, 2.6, 2.7 | 2.6, 2.7, 2.6 |

Three voters commit 95% as fast, and the job takes 12% longer. Their median latency is 5% higher, and 29% during a job: on one
machine, two more stores share the cores and the disk. Lag is 1 ms more, since a decoder now gets a commit only once it is committed.

On separate machines, where speeds vary much more, three voters made 37.0, 35.5 and 39.1 thousand a second against 50.7, 42.6 and 27.7.
At 10,000 a second their median latency was 3.9, 5.4 and 4.2 ms against 4.3, 5.5 and 4.9, and the job took 6.7, 6.3 and 5.7 s against
7.3, 5.9 and 4.6. One voter made 57.8, 60.6 and 48.6 against 38.4, 48.6 and 55.8.

### The commit path

`e46423e` and `547e2c1` took turns in the same way, on another machine of 32 cores. [The journal](189-three-voters-latency.md) says what changed.

| With one replica, on 256 connections | Two copies, then | Three voters | One copy, then | One voter |
|---|---|---|---|---|
| Flat out, thousands a second | 67.8, 63.2, 63.9 | 61.5, 68.8, 72.9 | | |
| Median latency at 20,000 a second, ms | 2.65, 2.78, 2.50 | 2.77, 2.55, 2.51 | 2.29, 2.48, 2.16 | 2.09, 2.11, 2.19 |
| The same during the job | 3.48, 3.52, 3.33 | 3.35, 3.23, 3.20 | 2.65, 2.65, 2.57 | 2.25, 2.30, 2.28 |
| The job, s | 11.4, 11.1, 10.6 | **16.2, 15.3, 15.4** | 11.4, 11.3, 10.5 | **13.7, 14.5, 13.7** |
| Median lag, ms | 1.7, 1.8, 1.6 | 2.2, 2.2, 2.1 | 2.6, 2.6, 2.5 | 2.1, 2.0, 2.0 |

Latency is now no higher, but **the job takes 39% longer** with three voters, and 22% with one. We did not find out which change did that.

| With three replicas, on 64 connections | One copy, then | One voter |
|---|---|---|
| 150,000 a second offered for 12 s, 16 in flight on each: thousands made | 117, 127, 130 | 149.8, 148.7, 150.0 |
| Its p99 lag, ms, where the target is 20 | 29, 30, 37 | **25, 26, 23** |
| Flat out, likewise | 106, 113, 123 | 160, 147, 147 |
| 40,000 offered for 5 s, one in flight on each: thousands made | 40.0, 39.9, 40.0 | 40.0, 40.0, 39.9 |
| Flat out, likewise | 42.6, 40.6, 41.4 | 43.4, **39.0**, 43.3 |

Both rates are at the machine's limit. The last two rows are an outside meter's.

```sh
scripts/night.sh freshet 3 --rate 150000 --jobs 0 --before 12 --after 1
```

## The whole night

![Lag and rate through the hour](night.svg)

Everything at once, on the machines and links of [three regions](#three-regions), with one more replica's machine 80 ms away:

- 40,000 small transactions a second, over 64 connections with up to 16 in flight on each.
- One job that rewrites 60M rows, or 20 GB, in 5,000 savepoints, a tenth of them rolled back. It is spread over an hour, or flat out.
- A burst of 300 more jobs of 20,000 rows each, all open for the same two minutes.
- Twelve replicas, each running two checked reports a second, and two decoders with `--memory 256MB`.
- In mid-job, one replica is killed and started 10 s later, and an empty thirteenth is added.
- Two replicas, one at home and one 80 ms away, have all their memory capped at 4 GB by a cgroup, page cache included.

**Scaled down,** to fit disks of 25 GB: order keys are recycled, 250,000 of them, and the rows that the job replaces compress
about eight times. The rows that it writes are ordinary: about twice in a store, and 3.5 times in a spool.

Lag is that of the eleven replicas that were not restarted, and includes the round trip. The target is 1 s at worst.

| | The hour | Flat out | Flat out | Flat out | Flat out, less memory |
|---|--:|--:|--:|--:|--:|
| Commit | `24cb64b` | `24cb64b` | `620c149` | `299fb0c` | `24cb64b` |
| The primary's `--memory` | 4GB | 4GB | 4GB | 4GB | 1GB |
| Small transactions a second | held | held | held | held | **31,887** |
| Their p99 during the job | 11 ms | 29 ms | 29 ms | 38 ms | **190 s** |
| Job time | 3,600 s | 283 s | 231 s | 307 s | 860 s |
| Its COMMIT; its slowest ROLLBACK TO | 11; 11 ms | 20; 68 ms | 13; 44 ms | 15; 93 ms | 58; 270 ms |
| Worst lag | **1.56 s** | 0.98 s | **49.8 s** | **26.8 s** | **2.00 s** |
| p99 on the slowest; in the worst minute | 153; 1,080 ms | 263; 606 ms | 47.7; 49.6 s | 24.8; 26.5 s | 253; 1,393 ms |
| p99 at home | 6 to 17 ms | 13 to 32 ms | 32 to 64 ms, and 6.5 s | 24 to 74 ms, and 24.8 s | 16 to 23 ms |
| p99 at 60 ms | 83 to 87 ms | 109 to 112 ms | 117 to 121 ms | 103 to 128 ms | 105 to 111 ms |
| p99 at 80 ms | 121 to 128 ms | 146 to 153 ms | 151 to 154 ms, and 47.7 s | 132 to 153 ms, and 11.9 s | 140 to 143 ms |
| The last of the 301 jobs to be visible, after | 235 ms | 961 ms | 49.9 s | 26.8 s | 326 ms |
| The restarted replica answered after | 2.1 s | 1.6 s | 4.2 s | 2.9 s | 2.1 s |
| The new one's base backup; it answered after | 9.1 GB; 65 s | 7.8 GB; 130 s | 8.5 GB; 127 s | 7.3 GB; 51 s | 5.3 GB; 87 s |
| Peak memory of primary; decoder; replica, MiB | 1,529; 73; 375 | 1,564; 58; 435 | 1,630; 58; 476 | 1,579; 57; 469 | 517; 56; 384 |
| Most disk that a replica used | 20.4 GB | 20.4 GB | 23.8 GB | 25.1 GB | 20.4 GB |
| Reports checked | 94,248 | 10,130 | 9,222 | 9,184 | 24,133 |

No report was wrong, and after each run `freshet verify` found all thirteen replicas equal to the primary. The hour committed 151M small
transactions, and each far region took 42 GB. The cap bit: in it, each capped replica ran into its limit 3.5 million times, with a store of up to
14.6 GB. Their p99s were 9 and 128 ms.

**Only one run of five met the target.**

- *The hour* passed 1 s four times, for under 2 s in all. Three times, by at most 65 ms, while a separate program's single byte was
  also held up on a link that fed the late replicas. The 1.56 s was on one capped replica, and we do not know its cause.
- *Flat out, a job can outrun a replica with four cores.* At 260,000 rows a second, two could not stage and compact as fast as it wrote, and
  said so in their status. Its commit then waited 9 and 50 s for them, and the other nine stayed within 0.6 s. At `299fb0c`, on other
  machines and at 196,000 rows a second, it waited 15 and 27 s for two, and the others stayed within 1.2 s.
- *With 1GB,* the primary's cache was too small for its store. The 2 s were one replica, once, cause unknown. By our mistake a second
  load began during this run's closing totals, so `freshet bench` failed it for heartbeats that it had not sent.

A replica that joins a flat-out job has the job's backlog to stage: in three runs it lagged by 5, 29 and 34 s at the commit.
One more start of each night, with 1GB, 256 connections and a million order keys, was given up within five minutes, at about 30,000
a second. [The journal](084-the-whole-night.md) has the rest.

```sh
size=(--job-rows 60000000 --burst-jobs 300 --burst-rows 20000)
freshet bench --primary $PRIMARY "${size[@]}" --load-only --text repetitive
night() {
    freshet bench --primary $PRIMARY --replica $ELEVEN --restarting-replica $TWELFTH --joining-replica $THIRTEENTH \
        "${size[@]}" --skip-load --rate 40000 --recycle-orders 250000 --burst-seconds 120 --chart night.svg "$@"
    freshet verify --wait 300s $HTTP_ADDRESSES
}
night --job-seconds 3600 --burst-at 900 --before 60 --after 120     # the hour
night --burst-at 200 --before 30 --after 60                         # flat out, on tables loaded afresh
```

`scripts/whole-night.sh` does all of this on machines that you name, with any number of voters and a probe beside them.

### With three voters and segments

One night at `a32217d`, before admission control, made by `scripts/whole-night.sh`: the same load and faults, flat out, with three voters
of 8 cores. Every answer was right, and `freshet verify` found all thirteen replicas equal.

| | |
|---|--:|
| Worst lag; p99 on the slowest; in the worst minute | 481; 161; 292 ms |
| The last job to be visible, after | 249 ms |
| Peak memory of a replica; its disk at the end | 354 MiB; 5.3 GB (8.6 GB on the one that joined) |
| Job time | **1,174 s** |
| Small transactions a second; their median and p99 during the job | 39,932; **4.2 and 12.0 s** |

The leader's cores were full, so the job ran at a quarter of its earlier speed, and this night says little of a replica that is outrun.
The traces put each of the slowest commits down to a link. A second night, with admission control and 12M rows in random order, held
40,000 a second, but its job made only about 11,000 rows a second, and we stopped it at two thirds.

## Side by side

One night on five systems, on one machine of 32 cores within about an hour: 10,000 small transactions a second, which is about what
PostgreSQL can take beside a job, one job of 3M rows run flat out, and one replica. Several runs
shared the machine with compilers at idle priority.

| System | Worst lag | p99 | Job visible after | Job time, s | Orders' p99 |
|---|--:|--:|--:|--:|--:|
| **Freshet**, `4570d05`, two copies | 20; 20; 32 ms | 9; 8; 8 ms | 6; 3; 3 ms | 20; 18; 18 | 22; 22; 19 ms |
| Its [baseline](#the-baseline), one copy | 2.3; 2.4; 2.3 s | 2.0; 2.0; 2.0 s | 2.3; 2.4; 2.3 s | 23; 23; 22 | 19; 14; 15 ms |
| PostgreSQL 19 with [Freshet's replica](#behind-postgresql), `658df72` | 7.0; 8.7; 7.2 s | 6.9; 8.6; 7.1 s | 7.0; 8.7; 7.2 s | 42; 42; 43 | 71; 101; 857 ms |
| PostgreSQL 19, logical | 36; 31; 36 s | 36; 31; 35 s | 36; 31; 36 s | 40; 41; 42 | 5.0; 1.9; 1.9 s |
| PostgreSQL 19, physical | 104; 36; 74 ms | 89; 24; 31 ms | 68; 3; 7 ms | 49; 41; 43 | 4.7 s; 87 ms; 4.6 s |

Every run held the rate. In the third row the limit is PostgreSQL's one sending process.

```sh
night() { scripts/night.sh "$1" 1 --rate 10000 --job-rows 3000000 --before 5 --after 5 --seed "$RANDOM"; }
night freshet; FRESHET=path/to/baseline/freshet night 'freshet:--decoders 1 --apply at-commit'
for system in pg-freshet pg-physical; do night $system:max_wal_size=6GB; done
night 'pg-on:max_wal_size=6GB logical_decoding_work_mem=4MB'
```

### At full speed, and with TLS

At `299fb0c`, on 32 cores, with two copies and three replicas. The three rows took turns.

| | Small transactions a second | Worst lag, ms | p99, ms | Orders' p99 before the job; during it, ms | Job time, s |
|---|--:|--:|--:|--:|--:|
| 100,000 offered for 20 s, 16 in flight on each of 64 connections | 99,404; 99,955; 99,996 | 24; 21; 23 | 14; 14; 15 | 221; 232; 268, and no job | |
| 40,000 on 256 connections, and a job of 3M rows | held | 28; 28; 25 | 12; 12; 14 | 12; 11; 14, and 35; 31; 49 | 22; 20; 24 |
| The same with TLS on every connection | held | 28; 43; 62 | 12; 14; 13 | 15; 13; 15, and 35; 44; 39 | 22; 22; 21 |

100,000 a second is close to the limit, as the orders' p99 shows. On another machine, at `de20324`, one run gave 98,117 with a p99 lag of 16 ms, and 104,979 flat
out. There PostgreSQL 19, flat out on the same connections with no replica, gave 23,042; 21,645 and 21,376.

TLS cost a decoder 13 to 18% more processor time, and the primary and the replicas less than they vary. It left the p99 as it was; the worst lag was higher in two runs.

```sh
scripts/night.sh freshet 3 --rate 100000 --jobs 0 --before 20 --after 1
for system in freshet freshet-tls; do scripts/night.sh $system 3 --rate 40000 --connections 256 --job-rows 3000000 --before 8 --after 2; done
```

### The targets

| Target | Measured | |
|---|---|---|
| Worst lag 1 s at any size, on one machine | At most 310 ms, [from 0.75M to 60M rows, and with 3,000 jobs](#lag-through-the-night) | met |
| The same in three regions | 1.56 s in [the hour](#the-whole-night); 0.98 s flat out; 27 and 50 s when a job outran a replica's cores | **missed** |
| 100,000 a second, with p99 lag under 50 ms | 99.4 to 100% of it, at 14 to 15 ms: four times PostgreSQL's primary | met, barely, and only with pipelining |
| p99 lag under 20 ms at 40,000 a second | 8 to 10 ms before a job, and 12 to 16 during it; 19 on a slower day | met |
| Small transactions' p99 during a job within twice the usual | 2.7 to 3.5 times, [in the disk's queue](092-what-commits-wait-for.md). With admission control and a machine to itself, [mostly under 20 ms](#small-transactions-beside-jobs) | **missed** |
| A backlog applied twice as fast as it is made | [3.5 times for small transactions, and 2.5 for bulk](#a-replicas-speed) | met |
| 40,000 a second on one core of a replica, and half of a decoder's | At most 92% and 49% | met, with no room for reports |
| A job twice as fast as PostgreSQL's | 18 to 20 s against 40 to 49. [Not always](#small-transactions-beside-jobs) on 8 cores beside 40,000 a second | met at 10,000 a second |
| A job at most 1.1 times slower with replicas elsewhere | [Twelve were no slower than one](#one-replica-or-twelve-one-copy-or-two); the second copy costs 15%. None at all was not run there | not shown |
| A full-table aggregate faster than a standby's | [Up to 25 times faster when repeated, and up to 1.9 times slower at first](#a-replicas-speed) | **missed** for changed rows |
| Behind PostgreSQL, flat out, a tenth of a subscription's lag | [A fifth to a quarter on 32 cores, and a hundredth on 8](#behind-postgresql) | **missed** on 32 cores |
| 40,000 a second on 64 connections without pipelining | 30,000, and 21,000 on a slower day: [two syncs in series](081-the-commits-round-trip.md) | **missed** |

### The distance to the physical limit

| | The limit | Freshet |
|---|---|---|
| Lag on one machine | The meter asks every 2 ms, so about 1 ms | A median of 2 ms, and 3 during a job |
| Lag 80 ms away | The round trip, which the meter's figure includes | A p99 of 121 to 128 ms through the hour |
| A commit with two copies | Two syncs, of 0.14 ms each when the disk is idle | About 2 ms under load: each sync then takes 0.33 ms, and waits for the one before |
| A long link | 125 MB/s | About [100 MB/s](039-filling-a-long-link.md) across 140 ms |
| Bytes written to a store for a job's row | 182, its size there | [700 to 1,700](069-what-a-job-writes.md), for compaction |
| The disk, shared by a primary and three replicas | 1.2 to 1.4 GB/s in one sequential stream | About 1 GB/s during an incompressible job |

## The primary alone

At `5bce9be`, on 32 cores, with durable commits on one disk, taking turns with a tuned PostgreSQL 19.

| | Freshet | PostgreSQL 19 |
|---|---|---|
| Small transactions a second, 64 connections with one in flight on each | 43,415; 42,487; 42,307 | 22,200; 21,833; 22,099 |
| Their p99 | 3.2; 3.2; 3.7 ms | 10.2; 10.3; 9.7 ms |
| The same with 16 in flight on each (`freshet bench --rate 0 --jobs 0`), one run | 120,731 | 25,101 |
| A job of 3M rows in key order, rows a second | 202,812; 183,865; 185,856 | 85,954; 76,829; 75,941 |
| Its COMMIT | 4.8; 5.0; 5.3 ms | 0.7; 0.8; 0.8 ms |
| Its slowest ROLLBACK TO | 12; 33; 14 ms | 3.0; 1.9; 1.7 ms |
| The same in random order, one run | 104,328 | not finished in 70 s, loading included |

One run each: the ROLLBACK of a job of 12M rows took 2.2 ms, and the primary peaked at 307 MiB. 250,000 savepoints with an
INSERT in each took 4.7 s, and a million 19.3 s. 2,500 nested ones took 0.11 s, and 5,000 took 0.18 s.

## Small transactions beside jobs

One voter had 8 cores to itself, with no replica, and the load another machine. 40,000 small transactions a second, which alone
keep 5 to 6.5 of the cores busy, ran beside flat-out jobs of 1.8M rows in all. Their p99 before the jobs was 4.6 to 10 ms. The host's
speed changed twofold from minute to minute, and the systems did not take turns, so compare the jobs' rates only roughly.

| Jobs | Order | Small p99 during them, ms | Before [admission control](184-admission-control.md) | Jobs, thousand rows/s | Before | PostgreSQL 19 |
|--:|---|---|--:|---|--:|--:|
| 1 | key | 13.4, 11.7, **28.8** | 392 | 90, 176, 146 | 104 | 39 |
| 1 | random | 15.0, 13.2, 13.9 | 2,435 | 31, 63, 71 | 48 | 23 |
| 4 | key | 19.5, 16.1, 18.1 | 85 | 130, 265, 243 | 182 | 96 |
| 4 | random | 17.6, 17.5, 16.4 | 3,803 | 102, 94, 110 | 75 | 66 |
| 300 | key | 19.3, 18.8, 19.7 | 2,546 | 63, 159, 136 | 144 | 140 |
| 300 | random | 18.7, **20.6, 21.2** | 6,418 | 115, 110, 120 | 93 | not run |
| 3,000 | key | **48, 25, 57; 24, 25** | 6,795 | 61, 125, 97; 138, 88 | 143 | 37 |
| 3,000 | random | **33, 34**; 17, **39** | 2,839 | 65, 59; 66, 30 | 78 | not run |

Every run held the rate, and every answer was right. Before, the rate fell to between 26,000 and 38,400 wherever the p99 was in seconds.
Runs after a semicolon have the last change to [the queue of sessions](185-two-pools-of-sessions.md), as do the third runs in random order and of 300 jobs.

- **The aim of 20 ms, or twice the usual p99, was met in 15 runs of 18 with up to 300 jobs, and in one of nine with 3,000.** At 600 rows each,
  most of those 3,000 stay small transactions. With 1,000 rows each, one run in key order had 22 ms and 47,000 rows a second. **One in random order failed:**
  a job [waited too long for memory](../docs/guarantees.md#5-memory-stays-under-budget), and got `53200`.
- **Twice PostgreSQL's speed was met in every run only by one job in key order.** Offered the same, PostgreSQL committed from 70 to 12,000 small transactions a
  second, with a p99 of 25 s and more where its run ended, and so left its jobs most of the machine. It ran once each, on 3M rows, and for at most 47 s; its load shared a machine with another benchmark.
- These nights are short. When the host took a tenth of the machine, small transactions left nothing, and jobs stayed near their floor.

```sh
ROWS=1800000 scripts/beside-jobs.sh freshet 0        # the same nights, with the load on the same machine
scripts/beside-jobs.sh 'pg-physical:max_connections=3200' 0
```

## Lag through the night

The targets: worst lag 1 s, p99 100 ms, and the job visible within 100 ms of its commit, whatever its size.

### One job, at 40,000 small transactions a second

At `c908d73`, on 32 cores, with two decoders, two copies of each commit and three replicas, over 256 connections. Every run
had new data, and held the rate. No primary passed 437 MiB, no replica 373 and no decoder 50.

| Rows | Order | Worst lag, ms | p99, ms | Job visible after, ms | Job time, s | Its slowest ROLLBACK TO, ms | Orders' p99, ms |
|---|---|---|---|---|---|---|---|
| 0.75M | key | 16; 19; 15 | 10; 10; 9 | 3; 6; 3 | 11; 12; 10 | 22; 36; 32 | 14; 17; 13 |
| 0.75M | random | 21; 19; 18 | 10; 10; 10 | 7; 6; 10 | 17; 19; 19 | 31; 36; 24 | 14; 19; 16 |
| 3M | key | 30; 51; 28 | 10; 10; 11 | 6; 4; 3 | 25; 25; 27 | 57; 34; 50 | 33; 36; 35 |
| 3M | random | 32; 32; 27 | 11; 11; 11 | 2; 11; 7 | 38; 39; 39 | 153; 48; 41 | 24; 25; 23 |
| 12M | key | 50; 73; 47 | 14; 14; 14 | 6; 12; 21 | 65; 69; 71 | 169; 186; 227 | 191; 151; 256 |
| 12M | random | 66; 77; 57 | 16; 17; 17 | 0; 9; 16 | 131; 132; 137 | 444; 407; 179 | 156; 552; 185 |

An independent meter, with one transaction in flight on each of 256 connections and no reports, agreed at 3M rows in key
order: worst lag 26, 22 and 17 ms, p99 11 ms, and the job visible within 13 ms. Its orders' p99 was 171, 289 and 322 ms, and
the last run, which compilers joined for its final seconds, gave only 39,619 a second. With 64 such connections the rate is
[not held](081-the-commits-round-trip.md): two copies give about 30,000 a second, and 22,000 beside a job.

Earlier, at `2202332`, single runs had a worst lag of 36 ms (3M, key), 77 ms (3M, random) and 227 ms (12M, key).

```sh
scripts/night.sh freshet 3 --rate 40000 --connections 256 --job-rows 12000000 --job-order key
```

**The full size**, with one decoder and one replica, which is all that the disk of 80 GiB holds. Order keys are recycled, and each
run held the rate. The three nights of 60M rows followed one another on the same tables, and each job was slower than the last;
one cause is that [the last night's garbage was still being vacuumed](092-what-commits-wait-for.md). The 40M rows of digests, which a store cannot compress, are about the most that fit: they took 67 GiB at the peak.

| Commit | Rows, in key order | Worst lag | p99 | Job visible after | Job time | COMMIT | Slowest ROLLBACK TO | Orders' p99 |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| `23f67c5` | 60M, ordinary | 63 ms | 10 ms | 1 ms | 337 s | 21 ms | 99 ms | 31 ms |
| | | 124 ms | 14 ms | 5 ms | 416 s | 53 ms | 171 ms | 37 ms |
| | | 171 ms | 17 ms | 3 ms | 457 s | 7 ms | 251 ms | 42 ms |
| `365c6f8` | 40M, incompressible | 183 ms | 26 ms | 14 ms | 315 s | 51 ms | 121 ms | 918 ms |

Peak memory was at most 444 MiB on the primary, 362 on the replica and 49 on the decoder. A correct report on the job's rows came
within 266 ms of its commit.

**In random order**, the rows are ones that a store compresses about eight times, each run began on a copy of freshly loaded tables,
and the primary had `--memory 4GB`. Two runs are at `6ac6ed2` and the third at `299fb0c`; all held the rate.

| Rows, in random order | Worst lag | p99 | Job visible after | Job time | COMMIT | Slowest ROLLBACK TO | Orders' p99 |
|---|--:|--:|--:|--:|--:|--:|--:|
| 60M, repetitive | 76 ms | 10 ms | 2 ms | 538 s | 27 ms | 61 ms | 32 ms |
| | 46 ms | 9 ms | 2 ms | 503 s | 16 ms | 56 ms | 107 ms |
| | 61 ms | 9 ms | 2 ms | 479 s | 19 ms | 50 ms | 32 ms |

Peak memory was 1,443 MiB on the primary, 414 on the replica and 37 on the decoder. A correct report came within 150 ms of the commit.

Three other runs, with a primary of 1GB, were stopped for lack of time, so their totals were not checked and their lag is only a
sample. The same rows at `6ac6ed2`, on an overloaded host, were at 95% after 835 s, with at most 10 ms of lag in a sample every 5 s.
**Ordinary rows in random order have not been run to the end.** At `23f67c5` the job was at 74% after 852 s, with the rate held and at
most 9 ms in a sample a minute. At `152a6bb` it was at 80% after 744 s, with at most 17 ms, and the primary had fallen behind the offered rate.

Earlier runs of 60M rows in key order: a worst lag of 57 ms at `152a6bb`; 426 ms, with a p99 of 167 ms, at `88ba4f0` beside
compilers; and one at `5bce9be`, on an overloaded host, that was stopped at 69% with the primary at 35,000 a second.

```sh
full=('freshet:--decoders 1' 1 --rate 40000 --connections 256 --recycle-orders 1000000)
scripts/night.sh "${full[@]}" --job-rows 60000000 --nights 3
scripts/night.sh "${full[@]}" --job-rows 40000000 --text random
scripts/night.sh 'freshet:--decoders 1 --primary-memory 4GB' "${full[@]:1}" --job-rows 60000000 --text repetitive --job-order random
```

### Many jobs at once

On 32 cores, at 40,000 small transactions a second, with two decoders and **one** replica. The rows compress
about twenty times. Decoders and replica could have 1,024 files open. Memory is the kernel's peak for the whole process.

| | 300 jobs of 30 MB, at `de8fc59` | 3,000 jobs of 2 MB, at `365c6f8`; the third at `23f67c5` |
|---|---|---|
| Worst lag | 82; 132; 122 ms | 217; 185; 310 ms |
| p99 | 20; 26; 28 ms | 50; 72; 59 ms |
| The rate | held | **38,947**; held; **38,216** |
| Orders' p99 | 48; 57; 104 ms | 3.8; 1.5; 6.2 s |
| The decoders' peak memory, of 256 MB | 38; 36; 36 MiB | 46; 46; 49 MiB |
| The replica's, of 512 MB | 355; 352; 356 MiB | 376; 400; 370 MiB |
| The primary's, of 1 GB | 563; 566; 562 MiB | 649; 687; 633 MiB |
| Mean chunk | 605; 594; 579 kB | 184; 184; 184 kB |
| Job time | 90; 114; 131 s | 82; 83; 84 s |
| Slowest COMMIT | 277; 326; 639 ms | 1.2; 1.3; 1.6 s |
| From a commit to a correct report on its rows, at worst | 641; 802; 701 ms | 621; 1,258; 926 ms |
| Changes in the jobs | 8,969; 8,971; 8,978 MB | 5,490; 5,490; 5,491 MB |
| A decoder received, compressed, small transactions included | 1,309; 1,524; 1,671 MB | 1,013; 1,060; 1,017 MB |
| It wrote to spools | 400; 404; 403 MB | 232; 233; 232 MB |
| It wrote in all, as the kernel counts its calls | 1,862; 1,628; 1,727 MB | 1,330; 1,128; 1,263 MB |
| It sent to the device | 3,639; 3,589; 3,754 MB | 1,957; 2,352; 1,725 MB |

The excess is not the jobs': in 8 s with no job at all, a decoder received 71 MB, wrote 148 and sent the device 300. The commit
log's files are filled with zeros ahead of use, and each sync writes a page again.

**With three replicas the machine is full, and the rate is not held.** One run each, at `014e132`, over 64 connections, on
an overloaded host: with 300 jobs the primary gave 35,265 a second, and with 3,000 jobs of 2 MB 35,446; orders waited 24 and
32 s. Worst lag was 226 and 307 ms, and the first report on a job came up to 2.0 s after its commit. No decoder passed 43 MiB, and no
replica 358. The primary took 1,440 MiB with 3,000 jobs; that was before it counted what sessions hold. One more night of each
size was stopped for lack of time. Three with 3,000 jobs at `de8fc59` did not start, since the primary then took only 3,120 connections.

```sh
REPLICAS=1 CONNECTIONS=200 scripts/many-jobs.sh 300x91000 300x91000 300x91000
REPLICAS=1 CONNECTIONS=256 scripts/many-jobs.sh 3000x6100 3000x6100 3000x6100
```

### A deep rollback

One transaction streams 40 GB that compress 135 times, rolls back to a savepoint 10 GB in, then to a tiny one, writes more and
commits. Another streams 40 GB and aborts. Every replica ended exact. On 32 cores the two were open at once, with two decoders, one
replica and reports running; on 8 cores they ran apart, with one decoder and no billing reports.

| | 32 cores, 40,000/s: `de8fc59`, then twice `24cb64b` | `2202332`, 8 cores, 10,000/s |
|---|---|---|
| The deep ROLLBACK TO, as the client sees it | 4; 4; 6 ms, and on every follower within 22 ms | 5; 7; 5 ms |
| The tiny one | 5; 3; 5 ms, and within 25 ms | |
| The slowest cut, on decoder or replica | 0.7; 2.9; 1.2 ms | 1.2; 1.2; 1.2 ms |
| Written to a spool for a cut, at most | 92 bytes | 90 bytes |
| Its space was back within | 0.6 s | 3 s |
| ROLLBACK of all 40 GB | 2; 3; 3 ms, and its space was back in 0.9 s | 6; 2; 2 ms |
| Worst lag | 70; 19; 23 ms | 42; 56; 40 ms with the commit, 28; 28; 41 with the abort |

The 80 GB took 345, 211 and 209 s. With three replicas, at `014e132`, they took 404 s, and the run was stopped for lack of time after its
two cuts (5 and 14 ms, at most 92 bytes), so its lag and its result were not checked.

One spool alone, with 40 GB really on disk: the cut was durable in 1.3 ms in three runs at `7fdcc52` and in 3.0 ms in one at
`de8fc59`. It wrote at most 83 bytes, and gave back 30 GB in 4.3, 4.7, 4.5 and 6.0 s.

```sh
REPLICAS=1 CONNECTIONS=256 scripts/deep-abort.sh 40 commit abort
cargo run --release --example deep_cut -- DIR 40
```

### Three nights in a row

On 32 cores, at 40,000 small transactions a second, with three replicas and `--retain 64MB`. Each night rewrites all 3M invoices,
and order keys are recycled. The first run is at `de8fc59`, over 200 connections, and the others at `24cb64b`. Sizes are in MiB, taken
once the stores have settled; each is the largest of any run and replica.

| | Night 1 | Night 2, with one snapshot held throughout | Night 3 |
|---|--:|--:|--:|
| Worst lag, ms | 50; 32; 24 | 50; 60; 56 | 48; 21; 22 |
| p99, ms | 13; 9; 9 | 12; 14; 13 | 14; 9; 9 |
| The first report over the job's rows, ms | 158; 122; 80 | 101; 92; 110 | 97; 139; 70 |
| Its usual time, ms | 56; 48; 50 | 58; 50; 53 | 55; 53; 48 |
| The median billing report, ms | 86; 58; 60 | 88; 71; 66 | 81; 64; 60 |
| A replica's store, logs and memory | 574; 94; 262 | 574; 95; 248 | 581; 95; 246 |
| The primary's | 572; 96; 288 | 570; 97; 289 | 581; 96; 291 |
| The decoder's logs and memory | 127; 39 | 127; 40 | 127; 40 |

At `2202332`, on 8 cores, at 10,000 a second, three runs of three nights with jobs of 6M rows had a worst lag of 33, 33 and 34 ms
with a snapshot held, and three without had 23, 38 and 14 ms. The snapshot was never cancelled, there or above.

```sh
HOLD=2 RATE=40000 scripts/three-nights.sh 3 3000000 --connections 256
```

### Pressure

On 32 cores, at 40,000 small transactions a second, with four jobs of 600,000 rows and no reports. The busy loops and the disk's
cap are lifted 20 s after the jobs end, which is what bounds their lag. Each replica ended equal, and `status` named the right cause
every time. The first run is at `de8fc59`; its lag is a sample every 2 s, and its load stopped 10 s sooner. The others are at `23f67c5`.

| The replica has | Worst lag | At the last sample, under load | Peak memory | `status` says |
|---|---|---|---|---|
| `--memory 128MB` | 4.9; 9.3; 7.1 s | 41; 50; 17 ms | 83; 90; 88 of 128 MB | the memory budget is too small |
| one core, shared with busy loops | 20.5; 20.8; 21.5 s | 818; 30; 33 ms | 195; 334; 331 of 512 MB | the node is starved of CPU |
| a disk of 15 MB/s | 21.2; 22.5; 22.9 s | 3,490; 52; 18 ms | 224; 340; 347 of 512 MB | the disk is too slow |

```sh
scripts/pressure.sh all --rate 40000 --connections 256 --jobs 4 --job-rows 600000 --savepoints 100 --customers 200000 --before 3 --after 15
```

Earlier, at `88ba4f0` and 10,000 a second, with reports running and the replica on a machine of its own:

| The replica has | Worst lag | Fresh again after | Peak memory |
|---|---|---|---|
| a disk of 10 MiB/s | 316; 331; 347 s | 252; 195; 180 s, and only once the load had stopped | 424; 470; 443 of 768 MB |
| `--memory 128MB` | 2.8; 3.6; 4.4 s | 1 s | 106; 108; 104 MB |
| one core, shared with busy loops | 47; 39; 36 s | 25; 29; 28 s | 290; 291; 289 of 768 MB |

### A thin link

On 32 cores, at 40,000 small transactions a second, with one decoder and one replica. The link carries 15 MB/s. The small
transactions need 9, and the job, 3M rows of digests, about 20 more. Five transactions of 5 MB commit while it is open, past a backlog
that grows beyond 280 MB. Before the job the median lag was 2 ms, and the p99 5 to 7. Every run that ended held the rate and passed its checks.

| While the job is open | `de20324` | `24cb64b`, before the window was mended |
|---|---|---|
| Median lag, ms | 8; 8; 8 | 9; 8; 9; 9; 9 |
| p99, ms | **103**; 92; **175** | 295; 278; 425; 377; 402 |
| The slowest 5 MB was visible after, ms | 225; 208; 206 | 215; 278; 407; 327; 372 |
| The job itself was visible, after its commit | 63; 63; 67 s | 59; 59; 59; 58; 59 s |

Small transactions do not wait for the job's backlog, but **they do not keep their usual p99**; at `de20324` their worst lag was 200 ms.
The last row is the link's limit: the job's commit waits for its backlog, and so does all that follows it.

More runs at `24cb64b` showed that the 5 MB transactions were not the cause there. Without them, and with 1M rows, the p99 was
268 ms, 2.1 s and 382 ms, and the second run's median was 1.5 s. At `299fb0c`, with none of them and a job of 500,000 rows over 8 s, the median was
7 ms, the p99 71, 67 and 53, and the worst 81; run flat out at `de20324`, that job gave a p99 of 131 and 122 ms. At `24cb64b`, six runs made two at a time, which slowed the job
to a third, had a p99 of 133 to 387 ms. **Two more had not ended after 200 s**, where the others took 125, and were stopped; we do not
know why. [The journal](005-two-lanes.md) has runs at 10,000 a second.

```sh
scripts/thin-link.sh 120 --rate 40000 --connections 256 --job-rows 3000000 --text random
```

**At `547e2c1` the p99 was 19, 20 and 21 ms,** the median 8 and the worst 44. Those runs added `--abort`, so that they end with the job, and the last four
transactions of 5 MB in each were visible within 69 ms. [The journal](191-a-thin-link-again.md) has the causes, and worse figures from thinner links and smaller machines.

## Three regions

Sixteen separate virtual machines: the primary and the load have 8 cores each, and two decoders and twelve replicas have 4.
Four replicas are at home with the primary, four 60 ms of round trip away, and four 80 ms away; those two regions are 140 ms
apart. Each link between regions is capped at 1 Gbit/s. Upstreams are those of `cluster up --regions 3`, commits have two
copies, budgets are the defaults, and there is no TLS unless a row says so. Every run passed its checks.

One process, at home, takes all the times. So **lag includes the whole round trip**, and the least that it can be is 1, 60
and 80 ms. The network is made of tunnels that use the machines' own processors, with packets of up to 60 kB. "About
`6177708`" is that commit before a rebase.

```sh
freshet bench --primary $PRIMARY --load-only --job-rows 12000000
freshet bench --primary $PRIMARY --replica $REPLICAS --skip-load --rate 40000 --job-rows 12000000
```

### The night

40,000 small transactions a second, held unless the row says otherwise, and a job of 12M rows. The targets: worst lag 1 s, and each
replica's p99 within 50 ms of its round trip. Times are in ms, and a range is that of a region's four replicas.

| Commit | p99 at home | p99 at 60 ms | p99 at 80 ms | Worst lag | Worst minute's p99 | Job visible after | Job time | Orders' p99 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `ac481be` | 11 to 23 | 74 to 80 | 98 to 103 | 618 | 400 | 142 | 259 s | 77 |
| `b943a5b` | 13 to 29 | 76 to 84 | 100 to 109 | 799 | 500 | 198 | 241 s | 1,603 |
| `365c6f8` | 8 to 19 | 72 to 78 | 100 to **170** | **1,098** | 803 | 116 | 138 s | 430 |
| `365c6f8` | 12 to 17 | 73 to 76 | 98 to 110 | 812 | 360 | 150 | 186 s | 542 |
| `365c6f8` | 8 to **407** | 73 to 80 | 94 to 95 | **1,042** | 714 | 157 | 107 s | 41 |
| `24cb64b` | 15 to 28 | 100 to 106 | 124 to **153** | 259 | 173 | 250 | 59 s | 22 |
| `620c149` | 8 to 34 | 85 to **259** | 128 to **204** | 522 | 324 | 577 | 51 s | 35 |
| `299fb0c` | 9 to 33 | 85 to 92 | 107 to 119 | 226 | 152 | 213 | 159 s | 2,454 |
| `299fb0c`, with TLS | 10 to 26 | 80 to 87 | 112 to 120 | 202 | 149 | 166 | 196 s | 2,230 |
| `299fb0c`, a slow primary: **30,844/s** | 15 to 39 | 88 to 96 | 113 to 129 | 193 | 150 | 132 | 225 s | 57,180 |
| `24cb64b`, the same: **29,527/s** | 15 to 40 | 93 to 95 | 115 to 120 | 192 | 149 | 159 | 289 s | 81,789 |

Of the first five nights, three met both targets, and two missed both, with one replica's p99 too high in each. This network now and then
stops between some pair of machines for up to a second. At `365c6f8` a separate program sent one byte back and
forth on each link, and each night's worst lag came at a moment when it too was stopped. Such stalls also make the worst
minute, which takes each heartbeat on its slowest replica. At `ac481be` the primary's machine was three quarters busy, and
no node used more than 372 MiB.

The other six ran in pairs, each pair on other machines. The job's time and the orders' latency follow the primary's machine, which
loaded the tables in 13 s for the first pair and 28 s for the last; [the last check](085-the-last-check-apart.md) compares them.

### Beside PostgreSQL

PostgreSQL 19 on the same machines, with a job of 3M rows; one run each. It had TCP buffers of 64 MB. Its standbys cascade
within each region, with `wal_level = replica`. Its subscribers have `streaming = parallel`, and each follows the primary.

| System | Offered | Achieved | Worst lag | p99 on the slowest | Job visible after | Job time | Orders' p99 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Logical | 5,000/s | 5,000/s | 128 s | 126 s | 127 s | 90 s | 4.9 s |
| Physical | 5,000/s | 5,000/s | 384 ms | 220 ms | 242 ms | 63 s | 66 ms |
| Freshet, the job paced to match | 5,000/s | 5,000/s | 182 ms | 92 ms | 154 ms | 63 s | 35 ms |
| Freshet | 5,000/s | 5,000/s | 847 ms | 511 ms | 155 ms | 25 s | 10 ms |
| Physical | 40,000/s | 9,515/s | 248 ms | 192 ms | 157 ms | 53 s | 57 s |
| Freshet | 40,000/s | 40,000/s | 1,017 ms | 693 ms | 154 ms | 40 s | 30 ms |

Freshet is at about `6177708` for 5,000/s, and at `365c6f8` for 40,000/s. Its two high figures are stalls like those
above: of one decoder's feed, and of single replicas. The standbys met none so long, and their worst lag was the better
for it. Subscribers were not tried at 40,000/s.

**Bytes into a region.** In the paced run, a far region took 386 MB, exactly what any one replica takes. A standby took
3,288 MB for the same work, so Freshet needs 12% of that. A second night on the same tables cost the standby 2,208 MB.

### One replica or twelve, one copy or two

At `ac481be`, taking turns. The primary's machine varies by more than any difference here, save the millisecond that a
second copy takes.

| | Small transactions a second, flat out | A job of 2M rows, beside 10,000/s | Median commit at 10,000/s |
|---|---|---|---|
| Two copies, twelve replicas | 84,710; 62,929; 69,245 | 14.4; 19.1; 18.8 s | 4 ms |
| Two copies, one replica | 61,185; 64,453; 59,748 | 20.0; 19.2; 20.0 s | 4 ms |
| One copy, one replica | 68,271; 68,668; 62,927 | 16.4; 17.0; 18.2 s | 3 ms |

Twelve replicas cost the primary nothing that we could measure. By the medians, the second copy costs about 10% of the
rate and 15% of the job's speed.

### Losing a machine

At 40,000/s, during a job of 4.5M rows. Each node was away for 8 s. A machine that lost power was also cut off, so that it
sent no resets. The target is 2 s on all other replicas; the first run is from before [a
fix](039-filling-a-long-link.md).

| The others' worst lag, in ms | Paused, about `6177708` | Paused, `ac481be` | Power lost, about `6177708` | Power lost, `ac481be` |
|---|--:|--:|--:|--:|
| A decoder | 1,191 | 663 | 1,311 | 714 |
| A far region's lead | 1,236 | 623 | 968 | 646 |
| Another replica | 126 | 115 | 127 | 220 |

Commits went on throughout. The slowest small transaction took 865 ms in the first run, and 265 ms in the second.

**A region cut off for 5 minutes**, at 40,000/s with a job open; one run, at about `6177708`. The other eight kept a p99
within 20 ms of their round trips. Their worst lags, 0.2 to 1.06 s, came in stalls, and not at the cut or its end. The
default `--retain` holds less than two minutes at this rate, so the region's lead took a base backup of 2.9 GB, and the other
three took theirs from it. The lead answered again 41 s after the link returned, and all four after 67 s.

**The primary lost** under 40,000/s and a job, with `freshet-audit` recording on all thirteen nodes. Every promise held, and
`freshet verify` found the tables equal. Times count from the start of `freshet promote`.

| The primary's machine was | The new primary is | First write | On every replica |
|---|---|--:|--:|
| cut off and emptied (about `6177708`) | 80 ms from the decoders | 1.3 s | 1.7 s |
| destroyed (`365c6f8`) | at home | 0.6 s | 1.1 s |

### 200 replicas

The same twelve machines, with about 17 replicas on each, at 2,000/s with a job of 300,000 rows. Reports and the lag meter
ran on twelve of the deepest, and `freshet verify` found all 200 equal. At `b943a5b`, over the first 55 s:

| | 12 replicas | 200 replicas |
|---|--:|--:|
| The primary's processor time; bytes sent | 58 s; 125 MB | 46 s; 125 MB |
| The decoders' processor time; bytes sent by each | 12 and 16 s; 186 MB | 14 and 16 s; 186 MB |
| Worst lag | 1.08 s, in two stalls; else 112 ms | 2.4 s |
| The first report on the job's rows | 0.3 s | 16 s |

The replicas' machines were 61 to 96% busy, which is most likely why they lagged. An earlier run, at about `6177708`, had
a worst lag of 0.99 s. [What would limit 1,000](040-what-three-regions-taught.md#a-thousand-replicas) is the
replicas' own cost.

## A small replica

The primary had a machine of 8 cores. The replica was confined to some cores of another, with the default memory, and shared its disk
with the decoder. "Segments" is a build just before `e7073cf`; where a cell has one figure, there was one run. The loads took turns, and the others
were run within an hour. Answers were checked by the night's reports or by `freshet verify`, except after the loads of 24M rows and `e46423e`'s jobs alone.

| Worst lag, s | Cores | Segments | `e46423e` |
|---|--:|---|---|
| 24M rows loaded on eight connections, at 600,000 a second | 2 | 0.37; 0.33; 0.40 | 13; 30; 22 |
| The same | 4 | 0.24 | 1.15 |
| 40,000 a second, and four jobs that insert 4M rows each | 2 | 0.19; 0.12; 0.10, at 176,000 to 186,000 rows a second | 4.6; 5.5, at 213,000 and 239,000 |
| 40,000 a second, and four jobs that rewrite 4M rows each | 2 | 0.13, at 104,000 | 0.17, at 167,000 |
| The same in random order | 4 | 0.09, at 39,000 | |
| 40,000 a second, and 300 jobs of 40,000 rows | 4 | 0.12, at 108,000 | 0.18, at 106,000 |
| 40,000 a second, and 3,000 jobs of 3,000 rows | 4 | 0.12, at 100,000 | |

**The primary, and not the replica, set those rates.** The target is 300,000 rows a second beside the small transactions. Only one of those runs came
near it, [with both paths side by side](180-sealing-a-job.md): 0.86 s against 16 s. A load's lag is the age of the last heartbeat, as the replica's status gave it.

On one idle machine of 32 cores the primary is fast enough. There the two builds took turns at `scripts/small-replica.sh night --before 3 --after 3`.
**One run of three missed the target of 1 s,** and one more run of `e46423e` was stopped after 210 s.

| 40,000 a second, four jobs of 4M rows, two cores | `b1295fc` | `e46423e` |
|---|---|---|
| Worst lag, s | **1.03**; 0.33; 0.18 | 25; 35 |
| The jobs' rows a second, thousands | 384; 295; 393 | 462; 419 |

| A job's row on two cores, until the replica is quiet | Segments | `e46423e` | Target |
|---|---|---|---|
| Loaded | 2.3 to 2.5 µs, 178 bytes | 4.4 to 6.6 µs, 670 to 730 | |
| Rewritten in key order, a tenth rolled back | **3.8; 3.7; 3.6; 3.9 µs**, 182 bytes | 7.9; 12.3 µs, 1,260 and 1,320 | 3 µs, 350 |
| In random order | **8.8; 8.8 µs**, 317 bytes | 15.0; 17.3 µs, 1,900 | 5 µs, 500 |
| The store of 16M rows after each of three such nights in key order, MiB | 1,287; 1,290; 1,291 | 2,960, after one | |
| A read by key afterwards, through SQL, ms | 0.19 to 0.32; 0.77 before a random job was folded | 0.14 | 1 |

Processor time [misses its targets](181-trimming.md). With segments the replica stayed under 310 MiB in all these runs.

```sh
scripts/small-replica.sh night; CORES=0-3 scripts/small-replica.sh night --job-order random     # on one machine
scripts/small-replica.sh cost; FRESHET_SEAL_SIZE=0 scripts/small-replica.sh cost
```

## Reports

At `6d77cbb`, on four of 8 cores, with a replica's defaults, behind PostgreSQL 19. That PostgreSQL, with an index on each foreign key and three parallel
workers, and DuckDB 1.5.5 run each query in turn on the same cores. A write updates a random order and one of its lines. All answers were
PostgreSQL's. Most runs had another beside them, on the other four cores. The scripts for this section are not in this repository.

| TPC-H at scale 1: Freshet's time over the other's, as a geometric mean | PostgreSQL | DuckDB |
|---|--:|--:|
| `e46423e`, still, and then at 100 writes a second; one run | 1.56, 2.50 | 16.9, 24.3 |
| Still; seven runs | 0.11 | 1.1 to 1.2 |
| 100 writes a second | 0.13; 0.13; 0.13 | 1.2; 1.2; 1.1 |
| About 3,300 a second, from one connection | 0.19; 0.20 | 1.8; 1.9 |
| 2,000 to 4,400 a second, from three | 0.29; 0.30 | 2.2; 2.4 |

The last four runs aimed at 5,000, which their writers could not reach on those cores. A slightly earlier build, at 5,100 a second, took 0.43, 0.50 and
0.49 of the time that an idle PostgreSQL had taken.

| ms | `e46423e` | Now | PostgreSQL |
|---|--:|--:|--:|
| A customer's orders | 7 | 5 to 7 | under 1 |
| A part's lines | 1,230 | 11 to 13 | under 1 |
| A customer's lines | 3,355 | 9 to 11 | about 1 |
| One order, joined by keys | 20 | 6 to 8 | under 1 |

**At scale 10** the store takes 3.1 GB, here on a file system in memory. These are single runs of that earlier build, whose Q20 took 6 s or more. Answers
were checked against DuckDB's, and PostgreSQL was not timed. A part's lines took 165 ms or more, since a replica has no secondary index.

| Scale 10 | Over DuckDB's time | The replica's peak memory |
|---|--:|--:|
| Still | 1.70 | 1.55 GB |
| 100 writes a second | 1.74 | 1.58 GB |
| The same, with `--query-memory 1GB`, in which Q9 takes 50 s | 2.40 | 0.61 GB |

**Just after a job** that updates nine tenths of 5M rows, a count and two sums, in ms. On a settled table they take 13 to 31.
A job in random order is [a miss](174-scans-by-column.md): reports are slower than a standby's until its segments have been folded.

| | First | Again | A standby, first |
|---|--:|--:|--:|
| In key order | 38; 70; 38 | 13 to 19 | 373; 340; 335 |
| In random order; one run | 637 | 578 to 605 | 424 |

### Kernels and the order of joins

TPC-H and TPC-DS at scale 1, still, on four cores, as geometric means of Freshet's time over the other's. PostgreSQL 19 and DuckDB 1.5 were timed once,
on the same machine. `e46423e` had 4GB and 8GB for its cache. [177](177-kernels.md) and [178](178-ordering-joins.md) have the steps between.

| | `e46423e`, one run | With segments, kernels and ordered joins |
|---|--:|--:|
| TPC-H, over PostgreSQL; its rows are the judge | 0.32 | 0.14, 0.13, 0.14 |
| TPC-H, over DuckDB | 3.24 | 1.39, 1.32, 1.38 |
| TPC-DS, over `e46423e`; the 95 queries that it answered, with its rows | 1 | 0.47, one run |

## A replica's speed

At `299fb0c`, on 32 cores, three runs each.

| | |
|---|---|
| A backlog of 6 s of small transactions, applied a second | 372,000; 359,000; 466,000 |
| That over the rate at which the primary, flat out, had made it | 3.5; 3.6; 4.4 |
| A backlog of one job of 2M rows, rows a second | 915,000; 943,000; 1,053,000 |
| That over the primary's rate | 2.5; 2.9; 3.0 |
| A replica confined to one core, at 40,000 a second: its share of the core | 83; 87; 92% |
| The slowest replica's p99 lag, and its worst | 26; 34; 70 ms, and 56; 43; 100 ms |
| Meanwhile the busier decoder, with two followers: its share of a core | 43; 49; 46% |

These backlogs are short enough for a replica to put off its compactions. A far longer one would drain at their pace.

**Without segments, full-table aggregates win only over rows that a report has read before,** whose columns
[are kept](094-zones.md), and on long text. The rest is a miss, by up to 1.9 times. Times are in ms, for 1.5M rows on four cores. Each cell has Freshet's replica and
then a PostgreSQL 19 standby, as the range of three runs.

| | Count and sum | GROUP BY | Sum of text lengths | Narrow rows: count and sum | Narrow rows: GROUP BY |
|---|---|---|---|---|---|
| Settled, first run | 229–239; 284–338 | **234–251**; 190–216 | 309–339; 633–645 | **103–120**; 62–64 | **111–127**; 88–106 |
| Settled, again | 12–14; 125–157 | 31–35; 177–207 | 307–391; 572–648 | 5–6; 63–64 | 11–13; 100–106 |
| Written all over between runs | **207–219**; 122–149 | **239–313**; 176–199 | 321–325; 632–649 | **101–114**; 60–64 | **117–124**; 97–98 |
| Just rewritten by a job, first run | **409–536**; 304–337 | **431–680**; 353–373 | 550–634; 772–803 | 200–212; 267–274 | 207–214; 256–280 |
| The same, again | 13–16; 307–334 | 36–47; 353–378 | 525–537; 776–802 | 7; 264–269 | 13–15; 254–275 |

A first read merges the store's levels and unpacks its blocks, where PostgreSQL reads pages in place ([76](076-full-scans.md)).

```sh
scripts/backlog.sh drain 6
ROWS=2000000 scripts/backlog.sh bulk 0 --savepoints 100
scripts/backlog.sh one-core 12
scripts/aggregates.sh freshet 1500000; scripts/aggregates.sh postgres 1500000
```

## Behind PostgreSQL

At `23f67c5`, on 8 cores, with PostgreSQL 19 as the primary. Small transactions choose customers by Zipf 0.9, and one job
rewrites 3M rows in 5,000 savepoints. Each cell has three runs, on three machines. Every answer was right.

**PostgreSQL seldom held 10,000 small transactions a second on these machines while the job was open,** whatever followed it.
So the rate that it reached is given, and the nights were run again at 5,000.

| Job | Offered | Replica | Worst lag | Small transactions a second | Job time, s |
|---|--:|---|--:|--:|--:|
| 17,000 rows/s | 10,000 | Freshet | **251, 207, 324 ms** | 5,757, 7,954, 5,512 | 176 |
| | 5,000 | Freshet | 216, 266, 131 ms | held | 176 |
| flat out | 10,000 | Freshet | **315, 328, 342 ms** | 6,468, 6,735, 5,220 | 72, 69, 72 |
| | | `on`, 4 MB | **34.4, 39.9, 47.3 s** | held, 8,537, 3,956 | 63, 78, 103 |
| | | `on`, 256 MB | 40.3, 40.7, 52.8 s | 8,021, 7,261, 3,934 | 78, 82, 104 |
| | | Freshet | 243, 269, 325 ms | 7,357, 6,915, 6,664 | 60, 66, 67 |
| | | `parallel`, 4 MB | 112, 89, 233 s | held, held, 7,196 | 63, 51, 83 |
| | | `parallel`, 256 MB | 107, 105, 147 s | 7,687, held, 5,705 | 70, 71, 84 |
| | 5,000 | Freshet | 193, 238, 695 ms | held, held, 3,651 | 41, 62, 85 |
| | | `on`, 256 MB | 34.1, 38.5, over 40 s | held, held, stopped early | 45, 73, – |

`on` and `parallel` are PostgreSQL's own subscriptions, with that `logical_decoding_work_mem`. Each ran on the same three
machines as the Freshet row above it. Their nights last longer, which gives the primary time to catch up and count as "held".

Six more flat-out nights with Freshet had 232, 262, 329, 368, 374 and 388 ms, and one held the rate. So its worst of twelve is
an 89th of the subscriptions' best. Three earlier paced nights, during which a table was loaded on the machine by mistake, had
229, 336 and 339 ms. The decoder's peak memory, copy included, was at most 64 MiB wherever it was noted.

**On 32 cores** the same night, offered 10,000 a second:

| Commit | Job | Replica | Worst lag | Small transactions a second | Job time, s | Source's processor time, s |
|---|---|---|--:|--:|--:|--:|
| `658df72` | flat out | Freshet | **7.0, 8.7, 7.2 s** | held | 42, 42, 43 | 68, 72, 67 |
| | flat out | `on`, 4 MB | **36.2, 31.2, 36.0 s** | held | 40, 41, 42 | 56, 53, 57 |
| `de20324`, withdrawn | flat out | Freshet | 130, 118, 113 ms | 8,999, held, held | 42, 42, 41 | 44, 47, 46 |
| `dc945ae` | 17,000 rows/s, one run | Freshet | 117 ms | 9,878 | 176 | 136 |
| | flat out | Freshet | 0.96, 4.47, 3.47 s | held | 37, 39, 39 | 49, 58, 55 |
| | flat out, one run | `on`, 4 MB | 36.8 s | held | 40 | 57 |

**The aim of a tenth of the subscription's lag is missed.** PostgreSQL's sender is the limit, as below, and half of its time is the
kernel's. `de20324` [spared it much of that](089-a-cheaper-sender.md) over loopback, but could stop the stream for a minute, so that was taken
out. We do not know how much of the difference from `dc945ae` is the machine's, whose speed varies, and how much is ours.

**Twelve replicas** cost the source no more than one. The job here is 750,000 rows in 44 s, and no reports run. Processor time
is that of the sender and the decoder's four other connections. The twelve share the 8 cores with the primary, so they lag.

| Offered | Replicas | Source's processor time | Worst lag | Small transactions a second |
|--:|--:|--:|--:|--:|
| 5,000 | 1 | 33.4, 34.1, 34.0 s | 98, 332, 120 ms | held |
| | 12 | 26.4, 29.3, 29.6 s | 2.1, 3.6, 1.7 s | held |
| 10,000 | 1 | 35.2, 39.1, 37.8 s | 253, 69, 291 ms | 9,698, held, 8,858 |
| | 12 | 27.0, 30.3, 27.3 s | 2.1, 0.6, 3.5 s | 6,804, 9,543, 6,181 |

Three earlier nights at 10,000 with one replica had 225, 271 and 246 ms.

**PostgreSQL's sender is the limit from about 100,000 rows a second.** It is one process. Beside 500 small transactions a second,
with 3M rows in all:

| Jobs | Rows written a second | Sender's busiest 5 s | Worst lag |
|---|--:|--:|--:|
| 1, with 5,000 savepoints | 75,000, 96,000, 80,000 | 78 to 89% of a core | 96, 125, 128 ms |
| 1, with 50 | 89,000, 93,000, 105,000 | 95 to 100% | 295, 263, 746 ms |
| 2 at once | 154,000, 141,000, 169,000 | 99 to 100% | 10.0, 9.1, 8.1 s |
| 4 at once | 155,000, 240,000, 173,000 | 99 to 100% | 9.6, 10.3, 10.4 s |

```sh
night() { scripts/night.sh "$1" "$2" --zipf 0.9 --seed "$RANDOM" "${@:3}"; }
wal=max_wal_size=6GB big=(--rate 10000 --job-rows 3000000)
night pg-freshet:$wal 1 "${big[@]}" --job-seconds 176
for system in pg-freshet pg-on pg-parallel; do night $system:$wal 1 "${big[@]}"; done
night "pg-on:$wal logical_decoding_work_mem=4MB" 1 "${big[@]}"
night pg-freshet:$wal 12 --rate 5000 --job-rows 750000 --job-seconds 44 --readers 0
night pg-freshet:$wal 1 --rate 500 --jobs 4 --job-rows 750000 --savepoints 50 --rollback-share 0
```

**Power cuts.** With the decoder on a machine of its own, that lost its power and its unsynced writes 13 times under 3,000 small
transactions a second and a string of jobs. Every answer was right, no fresh copy was needed, and the worst lag was 3.0 s.

### The physical WAL

PostgreSQL 19, its follower and the meter shared one machine of 8 cores. Four jobs each rewrote a million rows flat out, in 500 savepoints.
3,000 small transactions a second were offered, and PostgreSQL held only 2,000 to 2,900 while the jobs ran, whatever followed it.
Every answer was right. Processor time is the source's, over the whole run. Freshet's two front ends ran in turn.

| Follower | Worst lag | Its p99 | Jobs' time, s | Sender, s | The decoder's other connections, s |
|---|--:|--:|--:|--:|--:|
| Freshet, `--read wal` | **236, 169, 178 ms** | 81, 68, 73 ms | 25, 19, 22 | 4.7, 3.7, 4.3 | 11.3, 8.2, 8.9 |
| Freshet, `--read pgoutput` | 15.1, 12.5, 13.8 s | 13.9, 12.2, 13.6 s | 22, 24, 23 | 41.1, 37.7, 39.1 | 9.2, 3.0, 8.1 |
| PostgreSQL's subscription, `parallel` | 43.7, 35.6, 37.5 s | 43.5, 35.3, 37.2 s | 18, 16, 16 | 35.3, 31.5, 31.9 | |
| PostgreSQL's physical standby | 9.6, 2.2, 1.8 s | 9.4, 2.1, 1.8 s | 18, 17, 20 | 4.4, 3.9, 4.2 | |

Jobs were slower beside Freshet, which took more of the shared cores while they ran. The sender costs the source a ninth of what it did. With the other connections that is 0.3, so **the aim of a fifth is missed**. In one
more run, most of theirs was the kernel's time for the connection that flushes the jobs' WAL. The aim
was also for 20M rows, for which this machine's disk was too small, and for three regions. Neither was run.

One run each: with 300 jobs of 10,000 rows at once, the decoder's peak was 101 MB and the worst lag 168 ms. Killed at 90% of a job of 3M
rows that took a minute, it delayed commits by 0.6 s at first. Reading the job again took 7 s, which was longer than the job had left,
and the worst lag was 1.8 s, against 33 s with `pgoutput`. A larger job's commit would wait longer.

## The baseline

The commit tagged `baseline` is the classic design, whole: a reorder buffer streams open transactions in chunks,
replicas spool them, and each is applied when it commits. Every later claim about speed is measured against it.

Its hash is `a1b9107999e46a134864d5e8de6818362b57e1fd`. Here it stands beside `b0c6b21`, which differs in applying
eagerly, and beside PostgreSQL 19.0's logical subscriber (`streaming = on` and `parallel`) and physical standby.
The worst lag in the worst of three runs, at 10,000 small transactions a second:

| Rows in the job | Freshet, eager | Freshet, baseline | Logical, `on` | Logical, `parallel` | Physical |
|---|--:|--:|--:|--:|--:|
| 0.75M | 17 ms | 0.99 s | 10.0 s | 10.1 s | 0.13 s |
| 3M | 39 ms | 4.2 s | 40 s | 104 s | 0.35 s |
| 12M | 77 ms | 33 s | 144 s | over 705 s | 0.94 s |

### How it was measured

- **The night.** `freshet bench` with one replica and a fresh seed for each run. Small transactions choose customers by
  Zipf 0.9. One job rewrites 330-byte rows in key order, flat out, in 5,000 savepoints, 10% of them rolled back.
  Reports run on the replica throughout. In every run that finished, every answer and every table's totals were right.
- **The machines.** Virtual, with 8 AMD EPYC cores, 32 GB of memory and about 30 GB of disk, on which a sync takes well
  under a millisecond. Their speeds differ by as much as two to one, so within a table compare runs of the same number.
  At 0.75M and 3M rows, the load, the primary and the replica share one machine, and the systems take turns on it.
  At 12M the replica has a second machine, 1 ms of round trip away, and each logical run has a pair of its own.
- **Freshet** has one decoder, beside the primary, and default budgets: 1 GB for the primary and 512 MB for the replica.
- **PostgreSQL** is tuned by `scripts/postgres-peer.sh`, with `max_wal_size = 6GB`. `shared_buffers` is about 4 GB for
  each server, or 8 GB at 12M. Both systems sync each commit to the primary's disk only.
- **The rate.** With no job, the subscriber followed 10,000/s on these machines, but with little to spare: its worst lag
  in three trials was 73 to 170 ms, against 18 to 20 ms at 8,000/s.

Lag runs from a commit's acknowledgement until a query on the replica shows it. A rate is held if 99% of what was offered
committed by the end of the night, so a primary may fall behind and catch up. "Orders' p99" shows that: it is the small
transactions' latency from when they were due, in the worst of the periods before, during and after the job.

### 0.75M rows

| System | Run | Worst lag | Worst minute's p99 | Job visible after | Job time | Rate held | Orders' p99 |
|---|--:|--:|--:|--:|--:|---|--:|
| Freshet, eager | 1 | 16.8 ms | 6.4 ms | 7.9 ms | 6.3 s | yes | 8.5 ms |
| | 2 | 9.8 ms | 4.7 ms | 4.4 ms | 6.7 s | yes | 5.9 ms |
| | 3 | 15.0 ms | 4.1 ms | 7.9 ms | 5.9 s | yes | 5.2 ms |
| Freshet, baseline | 1 | 985.1 ms | 683.6 ms | 986.4 ms | 11.5 s | yes | 9.9 ms |
| | 2 | 728.9 ms | 464.0 ms | 733.2 ms | 6.1 s | yes | 5.6 ms |
| | 3 | 644.5 ms | 384.7 ms | 646.5 ms | 5.7 s | yes | 4.9 ms |
| Logical, `on` | 1 | 9.61 s | 9.35 s | 9.57 s | 12.6 s | yes | 54.7 ms |
| | 2 | 9.71 s | 9.44 s | 9.67 s | 12.2 s | yes | 53.8 ms |
| | 3 | 9.97 s | 9.70 s | 9.93 s | 10.4 s | yes | 45.4 ms |
| Logical, `parallel` | 1 | 9.35 s | 9.20 s | 9.31 s | 11.1 s | yes | 53.1 ms |
| | 2 | 10.1 s | 9.87 s | 10.1 s | 12.3 s | yes | 59.8 ms |
| | 3 | 9.55 s | 9.35 s | 9.55 s | 11.1 s | yes | 48.0 ms |
| Physical | 1 | 127.5 ms | 81.3 ms | 6.0 ms | 14.5 s | yes | 76.6 ms |
| | 2 | 116.7 ms | 75.3 ms | 57.6 ms | 13.8 s | yes | 65.3 ms |
| | 3 | 80.4 ms | 62.0 ms | 13.5 ms | 10.6 s | yes | 47.4 ms |

### 3M rows

| System | Run | Worst lag | Worst minute's p99 | Job visible after | Job time | Rate held | Orders' p99 |
|---|--:|--:|--:|--:|--:|---|--:|
| Freshet, eager | 1 | 23.5 ms | 9.9 ms | 3.3 ms | 36.3 s | yes | 10.4 ms |
| | 2 | 15.4 ms | 6.4 ms | 4.4 ms | 19.5 s | yes | 7.3 ms |
| | 3 | 38.7 ms | 7.1 ms | 5.6 ms | 17.8 s | yes | 7.7 ms |
| Freshet, baseline | 1 | 4.18 s | 3.67 s | 4.18 s | 27.9 s | yes | 10.7 ms |
| | 2 | 2.56 s | 2.17 s | 2.57 s | 18.2 s | yes | 6.6 ms |
| | 3 | 3.24 s | 2.82 s | 3.24 s | 19.7 s | yes | 9.2 ms |
| Logical, `on` | 1 | 39.6 s | 39.5 s | 37.7 s | 68.4 s | no: 8,601/s | 27.8 s |
| | 2 | 35.1 s | 34.8 s | 34.9 s | 47.2 s | yes | 3.85 s |
| | 3 | 36.4 s | 36.2 s | 36.1 s | 54.5 s | no: 9,729/s | 18.1 s |
| Logical, `parallel` | 1 | 104.3 s | 104.2 s | 99.8 s | 70.1 s | no: 8,620/s | 37.1 s |
| | 2 | 54.3 s | 54.0 s | 52.4 s | 46.6 s | yes | 14.2 s |
| | 3 | 100.1 s | 99.9 s | 97.1 s | 67.1 s | no: 8,126/s | 41.9 s |
| Physical | 1 | 161.2 ms | 120.8 ms | 108.1 ms | 76.2 s | no: 6,713/s | 34.1 s |
| | 2 | 130.0 ms | 105.4 ms | 89.1 ms | 58.9 s | no: 9,391/s | 10.8 s |
| | 3 | 348.1 ms | 101.0 ms | 106.6 ms | 54.8 s | no: 9,079/s | 9.73 s |

On 8 cores, PostgreSQL's primary falls behind 10,000/s while a job of this size is open, whatever its kind of replica.
So here is the same night at 5,000/s, which every system held, on three other machines:

| System | Run | Worst lag | Worst minute's p99 | Job visible after | Job time | Rate held | Orders' p99 |
|---|--:|--:|--:|--:|--:|---|--:|
| Freshet, eager | 1 | 23.4 ms | 7.4 ms | 7.2 ms | 17.7 s | yes | 9.0 ms |
| | 2 | 23.4 ms | 5.6 ms | 6.3 ms | 17.0 s | yes | 7.6 ms |
| | 3 | 32.3 ms | 4.6 ms | 8.5 ms | 13.5 s | yes | 6.0 ms |
| Freshet, baseline | 1 | 2.45 s | 2.06 s | 2.45 s | 16.0 s | yes | 9.8 ms |
| | 2 | 3.23 s | 2.79 s | 3.23 s | 21.3 s | yes | 9.2 ms |
| | 3 | 1.87 s | 1.52 s | 1.87 s | 12.8 s | yes | 6.5 ms |
| Logical, `on` | 1 | 31.7 s | 31.2 s | 31.4 s | 36.7 s | yes | 45.8 ms |
| | 2 | 39.9 s | 39.5 s | 39.6 s | 59.8 s | yes | 147.1 ms |
| | 3 | 26.9 s | 26.5 s | 26.7 s | 30.7 s | yes | 39.3 ms |
| Logical, `parallel` | 1 | 26.6 s | 26.2 s | 26.6 s | 47.4 s | yes | 620.5 ms |
| | 2 | 98.4 s | 98.2 s | 93.4 s | 62.0 s | yes | 5.69 s |
| | 3 | 18.3 s | 18.1 s | 18.3 s | 38.5 s | yes | 52.5 ms |
| Physical | 1 | 102.9 ms | 75.9 ms | 58.4 ms | 41.3 s | yes | 51.3 ms |
| | 2 | 153.6 ms | 116.8 ms | 86.5 ms | 61.8 s | yes | 104.8 ms |
| | 3 | 84.8 ms | 63.0 ms | 2.0 ms | 32.4 s | yes | 40.2 ms |

### 12M rows

| System | Run | Worst lag | Worst minute's p99 | Job visible after | Job time | Rate held | Orders' p99 |
|---|--:|--:|--:|--:|--:|---|--:|
| Freshet, eager | 1 | 77.0 ms | 15.8 ms | 13.8 ms | 92.4 s | yes | 10.4 ms |
| | 2 | 41.5 ms | 15.2 ms | 7.4 ms | 112.6 s | yes | 11.3 ms |
| | 3 | 27.0 ms | 11.2 ms | 6.2 ms | 71.6 s | yes | 6.4 ms |
| Freshet, baseline | 1 | 33.3 s | 32.8 s | 33.4 s | 86.8 s | yes | 10.6 ms |
| | 2 | 20.3 s | 19.7 s | 20.3 s | 113.7 s | yes | 10.6 ms |
| | 3 | 21.9 s | 21.4 s | 22.0 s | 71.7 s | yes | 6.4 ms |
| Logical, `on` | 1 | 116.3 s | 116.1 s | 115.5 s | 235.0 s | yes | 116.5 s |
| | 2 | 118.0 s | 117.9 s | 96.5 s | 306.1 s | no: 4,495/s | 236.7 s |
| | 3 | 144.3 s | 144.0 s | 143.3 s | 239.5 s | yes | 119.5 s |
| Logical, `parallel` | 1 | over 625 s | did not finish | over 600 s | | | |
| | 2 | over 705 s | did not finish | over 600 s | | | |
| | 3 | over 627 s | did not finish | over 600 s | | | |
| Physical | 1 | 831.0 ms | 780.0 ms | 15.4 ms | 334.8 s | no: 4,610/s | 192.3 s |
| | 2 | 301.4 ms | 205.2 ms | 9.3 ms | 275.8 s | no: 5,746/s | 133.0 s |
| | 3 | 937.1 ms | 870.4 ms | 8.2 ms | 234.9 s | no: 6,988/s | 83.1 s |

The logical rows are a second attempt. In the first, all six runs filled the primary's disk with WAL that the slot held,
within a minute of the job's commit. For the second, the primary had `max_wal_size = 40GB`, which spares it checkpoints,
and no autovacuum of invoices. To fit, every PostgreSQL run at this size kept its loaded invoices on a second, 8 GB
volume, and the second attempt kept orders there too.

With `parallel`, the job had not shown 600 s after its commit, and each run was stopped at 1,020 s with the replica still
behind. The lag given is the last that was printed, and it was still rising.

### Logical replication's good case

PostgreSQL's subscriber keeps up if the job is slow and hot rows are few. Here keys are uniform, a job of 0.75M rows is
paced at 17,000 rows/s, and `logical_decoding_work_mem` is 4 MB.

| System | Run | Worst lag | Worst minute's p99 | Job visible after | Job time | Rate held | Orders' p99 |
|---|--:|--:|--:|--:|--:|---|--:|
| Freshet, eager | 1 | 14.5 ms | 5.1 ms | 5.0 ms | 44.0 s | yes | 6.5 ms |
| | 2 | 16.5 ms | 4.4 ms | 4.8 ms | 44.0 s | yes | 5.2 ms |
| | 3 | 10.7 ms | 3.3 ms | 2.7 ms | 44.0 s | yes | 4.0 ms |
| Logical, `parallel` | 1 | 225.5 ms | 82.2 ms | 221.9 ms | 44.0 s | yes | 55.7 ms |
| | 2 | 324.9 ms | 140.7 ms | 301.5 ms | 44.0 s | yes | 108.7 ms |
| | 3 | 90.8 ms | 47.0 ms | 87.6 ms | 44.0 s | yes | 37.4 ms |

### Repeating it

Build the two commits, and name PostgreSQL 19's programs in `PG_BIN`. Each call below is one run.

```sh
night() { scripts/night.sh "$1" 1 --savepoints 5000 --rollback-share 0.1 --seed "$RANDOM" "${@:2}"; }
size=(--rate 10000 --job-rows 3000000)
FRESHET=path/to/a1b9107/freshet night 'freshet:--decoders 1 --apply at-commit' "${size[@]}"
FRESHET=path/to/b0c6b21/freshet night 'freshet:--decoders 1 --apply eager' "${size[@]}"
for kind in on parallel physical; do night "pg-$kind:max_wal_size=6GB" "${size[@]}"; done

good=(--rate 10000 --job-rows 750000 --job-seconds 44 --zipf 0)
night 'pg-parallel:max_wal_size=6GB logical_decoding_work_mem=4MB' "${good[@]}"
FRESHET=path/to/b0c6b21/freshet night 'freshet:--decoders 1 --apply eager' "${good[@]}"
```

`night.sh` keeps every node on one machine, where PostgreSQL at 12M rows needs some 45 GB of disk. For two machines,
we took its steps by hand and gave `freshet bench --replica` the second machine's address.

## Sizing

The figures are for [our load](001-the-job.md), in which a small transaction changes three rows and a job's row has
330 bytes. Most are from single runs on virtual machines, so leave slack, and try your own machines with `freshet bench`.
A layout of three regions [held 40,000 a second](244-earlier-benchmarks.md#three-regions) and a job with 8 cores for the primary, 4 for each other
node, default budgets and no TLS. That was before there were voters, when a decoder held each commit's second copy. The figures
below are all from before `f6fbb40`, and so from before [the fixes](245-changes-before-the-release.md#what-the-fixes-cost) that followed it.

| | Measured | So |
|---|---|---|
| Connections | With a second copy of each commit, 64 gave about 30,000 transactions a second, with one in flight on each ([81](081-the-commits-round-trip.md)). | For 40,000, use 128, or 256 beside a job, or pipeline. In general, the rate times a commit's round trip: 160 at 4 ms. |
| The primary's cores | 130 µs for a small transaction (81). 14 µs for a job's row in key order, and 42 in random order ([69](069-what-a-job-writes.md)). | 40,000 a second take five or six cores. A job of 200,000 rows a second takes three more, or eight. |
| A replica's cores | Applying 38,000 small transactions a second took 61% of one. A job's row takes 2.5 µs as it arrives, and 1.3 more afterwards, or 6 in random order ([181](181-trimming.md)). | Two [held](244-earlier-benchmarks.md#a-small-replica) 40,000 a second beside jobs of 185,000 rows a second. Allow four, and then what reports need. |
| Memory | Through [the whole night](244-earlier-benchmarks.md#the-whole-night), a replica peaked under 480 MiB, and a decoder at 73. A primary with 8 cores and a store of 15 GB held the rate with 4GB, and not with 1GB. | The defaults do for a job of any size: 512MB for a replica, 256MB for a decoder, and for a primary a quarter of the machine, from 1GB to 4GB. A replica's reports may add a quarter of the machine: lower `--query-memory` if it shares that with other nodes. Leave the rest of the machine to the page cache. |
| Disk | Just after a job, a store was up to 2.7 times its settled size ([49](049-night-after-night.md)). | Three times the tables that a job rewrites, the other tables, `--retain`, and the open jobs' spools, compressed. A decoder has only the last two. |
| Links | 40,000 small transactions a second are 9 MB/s. A link of 1 Gbit/s carried about 100 MB/s across 140 ms ([39](039-filling-a-long-link.md)). | 9 MB/s and the job's compressed rate, once for each far region. Let `net.core.rmem_max` be at least 4 MB, or a change of upstream takes some seconds longer. |

## Losing a decoder or the source, behind PostgreSQL

These figures are from before `f6fbb40`, and so from before [the fixes](245-changes-before-the-release.md#what-the-fixes-cost) that followed it.
Seven virtual machines on a shared network: PostgreSQL 18 and its standby with 8 cores each, two decoders with 2, two replicas
with 4, and a client. The load was 10,000 transactions a second of two rows each, and a job updated 17,000 rows of 300 bytes a
second. Lag is from a commit's acknowledgement until the slower replica shows it; its median was 10 to 30 ms otherwise.

| A machine is destroyed | Worst lag, in each run | Back to normal after |
|---|---|---|
| The active decoder's, with no job open | 4.3 s | under 9 s |
| The active decoder's, 35 s into a job | 12.6 s, 11.9 s | under 19 s |
| The primary's, 30 s into a job; its standby is promoted a second later | 4.5 s, 3.7 s | under 9 s |

Nothing was copied, no replica took a base backup or refused a query, and `freshet verify` agreed at the end. A takeover itself
takes about 4 s. The rest is the source reading its WAL again from the start of the job, so **it grows with the job's age**: here by a
second for every four. After the failover the clients were slow to reconnect, so that backlog drained beside a new job alone.

One later run, at `4330798`, on PostgreSQL 19 with machines of 4 cores and about 5,000 transactions a second, lost both machines in turn during
a job. The worst lag was 12.0 s and then 9.0 s, nothing was copied, and the tables were equal at the end.
