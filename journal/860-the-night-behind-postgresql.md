# The whole night behind PostgreSQL, on separate machines

- **Topic:** Behind PostgreSQL

**The question that only separate machines can answer.** Behind a real PostgreSQL 18, beside a physical standby, does the whole night stay exact and within 1 s on the slowest replica,
the 20 GB commit included? That is 60 million rows in one transaction with 5,000 savepoints, 300 more jobs, decoders of 256 MB, twelve replicas in three regions, links with jitter
and a capped slot. After each fault, is there no copy, and are replicas fresh within 2.5 s of its end, or a fifth of a long outage? Where does the time go?

Thirteen copies of 20 GB fit neither one machine's disk nor its cores.

**The answer. It is exact, and no fault cost a copy. It is not yet within 1 s.**

- With no faults the 20 GB commit showed after **0.26 s** on the slowest replica. At `d86555c7` it took 34.6 s.
- The worst lag was 1.6 to 1.7 s on eight replicas, and 1.19 s on the standby. One replica's disk stalled by itself, which cost it **63 s** and its three followers 5.0 s.
- Seven of eight faults met their target. **A takeover with 301 jobs open took 3.3 s,** against 2.5. One with 14 GB streamed took 1.9 s, where `d86555c7` had copied all tables and lagged by 320 s.

## What ran

Each figure is from one run, on separate virtual machines. Their processors differ by up to a factor of two, their hosts take some of their time, and their links are tunnels that use the same cores.

| | |
|---|---|
| Builds | Run 1 had `68c2245f`, and run 2 had `b60fbcc8`, both fully optimised. The source was PostgreSQL 18.7 |
| Machines | The source had 8 cores, each of two decoders 3, each of twelve replicas 4, and the load 6. The standby was at home, held to 4 cores of 8 |
| Links | Replicas 1 to 4 were at home, 5 to 8 were 60 ms away, and 9 to 12 were 80 ms away. Far links had up to 30 ms of jitter, and 1 Gbit/s for each region. Replicas 5 and 9 led their regions. No TLS. The meter was at home, so its times include the round trip |
| Flags | Decoders: `--read wal --memory 256MB --retain 1GB`. Replicas: `--retain 1GB`. `max_slot_wal_keep_size` was 5GB, beside 74 GB of WAL |
| The job | 60 million rows of 330 bytes, flat out, with 5,000 savepoints, a tenth rolled back. Beside it 300 jobs of 20,000 rows committed together |
| Small transactions | 40,000 a second were offered, on a million customers (Zipf 0.6). They ran at nice 10 on the source |
| Reads | On each replica and the standby: 500 short queries, 500 polls and two reports a second. All were checked |

Some things were changed to fit the source's disk. The old rows' text was a column's default, so it took no room. Most of the new rows' heap lay in memory, on the standby too. An order was about 70 bytes.
Data checksums were off. In run 1 the orders had `synchronous_commit = off`, while heartbeats and jobs waited for their sync. In run 2 all did.

**The source did not hold the offered rate.** Beside the job it took 13,800 orders a second in run 1, falling from 27,000 to 9,000, with its cores 88% busy. Once the job had ended it took over 50,000.
In run 2 it took 7,500, so the two runs' figures do not compare the builds alone.

## Run 1: no faults

| Phase | Took | Limit | How the limit was counted | Half of the replicas | 90% | The last | Standby |
|---|--:|--:|---|--:|--:|--:|--:|
| First copy, 66 million rows | 109 s | 83 s | The 248 core-seconds that the decoder's machine spent, on 3 cores. Nearly two thirds were in the kernel | 108.9 s | 109.2 s | 109.2 s | |
| The job | 1,032 s | 700 s | Its one backend's processor time. A far link needs 67 s for the 8.4 GB that crossed it | 1,032.2 s | 1,032.2 s | 1,032.2 s | 1,032.0 s |
| Its commit, until visible | **0.26 s** | 0.11 s | The far round trip, with its jitter | 0.17 s | 0.22 s | 0.26 s | 0.01 s |
| From that commit to the first report | 0.44 s | 0.24 s | That, and a usual report | 0.32 s | 0.43 s | 0.44 s | 0.13 s |
| The 300 commits, the worst until visible | 0.67 s | 0.11 s | The far round trip | 0.56 s | 0.63 s | 0.67 s | 0.06 s |
| From those to a first report, the worst | 3.1 s | 0.24 s | That, and a usual report | 1.2 s | 2.0 s | 3.1 s | 0.35 s |
| The night's worst lag | **63 s** | 1.3 s | The standby's, and the far round trip | 1.72 s | 5.0 s | 63 s | 1.19 s |

| Single requests during the job, ms: typical; slowest 1% | At home | 60 ms away, but for its lead | That lead | 80 ms away | Standby |
|---|--:|--:|--:|--:|--:|
| Limit: the round trip | 2 | 60 to 90 | 60 to 90 | 80 to 110 | 2 |
| Lag | 29 to 36; 566 | 113 to 115; 966 | 115; 56,374 | 133 to 134; 666 to 898 | 11; 334 |
| A short query | 2 to 5; 17 to 31 | 86 to 87; 125 to 130 | 87; 561 | 106 to 107; 151 to 330 | 3; 34 |
| A report on 100,000 invoices | 20 to 58; 73 to 261 | 102 to 111; 170 to 208 | 107; 751 | 122 to 130; 187 to 363 | 109; 199 |
| A report on a branch's orders | 53 to 121; 272 to 832 | 132 to 151; 272 to 417 | 142; 920 | 155 to 168; 356 to 812 | 668; 4,912 |

| Share of all cores during the job, % | Computing | In the kernel | Waiting for the disk | Idle | Taken by the host | Link in; out, MB/s | Disk written, MB/s |
|---|--:|--:|--:|--:|--:|--:|--:|
| The source | 72 | 16 | 1 | 9 | 2 | 5; 145 | 133 |
| The active decoder | 17 | 25 | 1 | 52 | 5 | 71; 32 | 11 |
| The other decoder | 6 | 13 | 1 | 78 | 2 | 8; 25 | 10 |
| Eleven replicas | 19 to 35 | 11 to 21 | 1 | 29 to 67 | 1 to 14 | 8; a lead 24 | 38 |
| Replica 5 | 24 | 15 | **8** | 52 | 2 | 8; 23 | 39 |
| The standby, of 8 cores | 17 | 14 | 4 | 62 | 3 | 71; 0 | 233 |
| The load | 10 | 26 | 0 | 54 | 10 | 5; 7 | 0 |

- **The source's cores limit the job.** Orders took 5.0 of them and the job 0.68. Freshet's sender and connections took 0.18, and the standby's sender 0.05.
- **Decoders and replicas mostly waited for input.** A far link carried 8 MB/s of its 125. Jitter no longer starves the job's rows.
- A replica spent 0.25 to 0.5 of a core on short queries and polls, and 0.1 to 0.2 each on staging, applying and compaction.
- A decoder's memory peaked at 143 MB of 256, and a replica's at 1,438 MB of 6,316. A replica's disk grew by 18.4 GB, and a decoder's by 5.8.
- The load's totals, separate sums of each row's digest, and `freshet verify` all found the twelve replicas equal to the source. The first two agreed on the standby too.

### Why the last were last

Lag passed 1 s in 14 spells. At home that was in 10 seconds of 1,100, and on the standby in 2. The causes in the code are by reading.

| Spells | Who, and the worst | The standby then | Why |
|--:|---|--:|---|
| 2 | All; 1.1 and 1.5 s | 0.87 and 1.19 s | **The source's own stall, which delayed the standby too.** In the second its WAL waited 4 s for a sync |
| 2 | All; 1.73 s | 0.05 and 0.02 s, and up to 0.69 s just after | The source's WAL stalled just after commits that the standby already showed. The decoder asks how far the standby is on the connection that `wal::push` had left waiting for that sync |
| 2 | The far ones; 1.1 s | 0.28 and 0.50 s | The WAL burst to as much as 180 MB/s, and the decoder trailed the standby's sender by up to 100 MB. In the first, its host took a quarter of its time. Not traced further |
| 7 | Replica 5, 63 s; its followers, 5.0 s | Under 0.4 s | That lead's disk took 0.5 to 2.5 s for a write, for up to 75 s. A lead passes on only what it has synced. Followers left it after 2 to 3 s when it stopped, and never while it trickled |
| 1 | Replica 9; 1.6 s | 0.40 s | Its host took 53% of its time. The applier queued behind the stager and the sessions |

Two more bugs showed. In the stall of 4 s the active decoder doubted its slot, and dropped its partner for 2.2 s. And 15 to 30 s after the 300 jobs had committed, while the vacuum folded 4,200 segments
into 1,900, a report of 60 ms took 7.6 s on one replica, and about 3.5 s on two more.

## Run 2: faults

It had the same size, on new machines. Power cuts dropped the unsynced writes of the decoders, of that replica and of the source's WAL. "Fresh" is within 1 s, and is counted to about a second.

| Second | Fault | Worst lag | Fresh after the fault's end | What else |
|--:|---|--:|--:|---|
| 54 | The source loses power, and is back after 15 s | 16.7 s | 1.7 s | The job was discarded, and began again. The standby had shown the last commits before the crash, and replicas showed them only after it |
| 144 | A far lead loses power for 11 s, with 301 jobs open | 12.0 s there, 0.86 s elsewhere | 1.4 s | Its followers changed upstream |
| 185 | That lead is stopped for 34 s, to move its files | 36.3 s there, 0.38 s elsewhere | 2.3 s | |
| 259 | The active decoder loses power, with 301 jobs open | **3.3 s** | | All jobs resumed. The other decoder had a session after 2.3 s, and its first commit showed 1.2 s later |
| 364 | The farthest region is cut off for 60 s | 61.0 s there, 0.44 s elsewhere | 5.4 s | It had the job's missing 1.3 GB staged after about 15 s |
| 489 | Two replicas' disks are capped for 120 s: 50 MiB/s with 200 operations, and 15 MiB/s | 0.66 s | At once | Short queries took up to 4.4 s on the first. The second fell 1.2 GB behind on the job, and was level 8 s after |
| 659 | The active decoder's disk is capped for 45 s: 20 MiB/s with 200 operations | 0.42 s | At once | |
| 784 | The active decoder loses power, with 14 GB of the job streamed | 1.9 s | | The job resumed from its bookmark |

Outside the faults, lag passed 1 s three times. At seconds 775 and 795 it was 1.0 and 1.4 s, and **the standby was delayed too,** by 0.9 and 1.2 s. At second 274, after the takeover, it was 1.06 s on replica 8.

| Phase | Took | Limit, counted as above | Half of the replicas | 90% | The last | Standby |
|---|--:|--:|--:|--:|--:|--:|
| First copy | 102 s | 77 s | 102.0 s | 102.3 s | 102.3 s | |
| The job, with the 50 s that the crash cost it | 997 s | 820 s | 997.4 s | 997.8 s | 997.8 s | 997.2 s |
| Its commit, until visible | **0.58 s** | 0.11 s | 0.16 s | 0.58 s | 0.58 s | 0.001 s |
| From that commit to the first report | 1.1 s | 0.24 s | 0.31 s | 1.1 s | 1.1 s | 0.11 s |
| The 300 commits, the worst until visible | 0.53 s | 0.11 s | 0.32 s | 0.49 s | 0.53 s | 0.07 s |
| From those to a first report, the worst | 2.0 s | 0.24 s | 0.63 s | 1.3 s | 2.0 s | 0.29 s |

At the large commit the last four were those that had been cut off. The meter had to reconnect to them just then, and their heartbeats show 0.33 s at most. Next came replica 8, with 0.52 s.
Its host took 57% of its time all night, and it was also the last to report on the 300 jobs.

- Typical lag was 19 to 22 ms at home, 106 to 130 ms at 60 ms, and 124 to 128 ms at 80 ms. The standby's was 5 ms.
- The source was 63% busy, decoders 29 to 33%, and replicas 26 to 48%. The rest was mostly idle, but on replica 8. No machine waited for its disk for more than 7% of the time.
- In the minute after the 300 commits no report took over 1.0 s.
- A decoder's memory peaked at 163 MB, and a replica's at 1,378 MB. No node crashed. The totals, the sums and `freshet verify` agreed as in run 1.
- **One lead is open.** Nine seconds after the first takeover, the slot moved on without 16 of the resumed jobs, since they had no bookmark. It then held under 1 GB of its 5.
  No harm followed, but a reconnection just then would have cost a copy of their table. The cause was not traced.

## Run 3

**The question.** With those later changes, does a night with no faults stay within 1 s?

**It gave no answer, since its source's link was too thin.** It had `063be055`, on new machines. With all else stopped, one plain connection from the source carried 61 to 68 MB/s, and the job writes 60 to 75 MB of WAL a second.
The first copy took 232 s. The standby fell up to 23 s behind, and the decoder's sender 66 s by second 330. Neither was short of processor time, though the host took up to 46% of the decoder's for a minute.
The decoder's sender got less than the standby's, about 50 MB/s against 60, which is not explained. The run was ended after 1,100 s, and no rows were compared. The link should have been measured first.

It did show what follows such a lag. At second 329 the source gave up the slot, which had passed its cap of 5 GB. Each fresh copy then needed a second sender on the same link, and lost the slot again.
Four began in twelve minutes, while replicas answered from their old tables.

## What these runs do not show

No run has shown the later changes for a lead whose disk stalls, or for the decoder's questions that waited behind `wal::push`. No build has been seen to stay within 1 s for a whole night.
