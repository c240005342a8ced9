# Many replicas behind PostgreSQL

- **Topic:** Regions

*Changes to code or to the manual that this entry describes are at `706dbbda`, and [were taken back](440-the-fourth-stage.md).*

**The question that only separate machines can answer.** Do 48 replicas in three regions, 80 ms and 1 Gbit/s apart, all stay within 1 s of a real
PostgreSQL that takes 2,500 application transactions a second beside jobs, while they all serve reads? Does the source pay what it pays for one? What
do readers see when the active decoder's machine, a region's lead and the source's primary vanish without closing a connection? And what do `pgoutput`
and the first copy make of a long link? One machine cannot say: 48 replicas at that rate need about 70 cores, and its kernel cannot delay packets.

**The answer.** The source pays what it pays for one. **The lag was missed:** 11.8 and 10.9 s at worst. **Three faults in a row cost 42 s of lag,** and two
minutes until replicas were fresh. Nothing here has been mended. Every node was `eb0381fa`, behind PostgreSQL 18, and the load is that of `950d7a8b`.

## What the load needed

`freshet bench application` could not outlast a failover, asked a far replica for 5,000 tables one at a time, and had no figures by the second. It now follows
a promoted synchronous standby, and looks up the orders and jobs that were in doubt. `scripts/many-replicas.sh` runs all that follows. It gives the source a
certificate, since with no flag a decoder takes another machine's WAL only over `verify-full`.

## 100 replicas on one machine

One run each, on 32 busy cores, with 91 small tables and `--memory 512MB`. All followed the one decoder. The load was 100 transactions a second and a small job.

| | 1 replica, idle | 100, idle | 1, loaded | 100, loaded |
|---|--:|--:|--:|--:|
| A replica's threads | 188 | 184 | 192 | 191 |
| Its resident MB | 64 | 69 | 120 | 121 |
| Its cores | 0.031 | 0.035 | 0.22 | 0.07 |
| The decoder's threads | 54 | 451 | 54 | 489 |
| Its MB | 49 | 138 | 51 | 168 |
| Its cores | 0.04 | 0.60 | 0.21 | 0.60 |
| Its connections to the source | 7 | 7 | 7 | 7 |
| Their cores | 0.038 | 0.039 | 0.31 | 0.15 |
| Median and worst lag on the slowest, ms | | | 4, 78 | 117, 3,779 |

Every answer was right. The last column ran at a load average of up to 315, so its times say little. Of an idle replica's memory 25 MB is its own.

An idle replica once had 79 threads. Now 111 of the 188 are four pools that are sized by the cores, and 32 are spares. None of those woke in 10 s, so they were
left. Some twenty timers make the idle 3% of a core, and none is over an eighth of it. The decoder pays four threads, 0.9 MB and 0.6% of a core for each
direct follower, so a few hundred should follow leads. At this low rate **the decoder's connections were 60% of the source's processor time.**

## 48 replicas in three regions

Sixteen virtual machines with 112 cores (AMD EPYC). The primary, its synchronous standby and the load had eight each, and each decoder and each far region's lead
four. The other replicas ran **five or six to a machine of eight cores,** with no flag and no TLS between nodes. Links were tunnels that use the same cores, with
packets of 60 kB. During the third run's jobs the hosts withheld from 1 to 34% of the machines' time.

```sh
scripts/many-replicas.sh load --accounts 100000 --tenants 500 --invoices 1000000      # 5,071 tables, 886 MB
scripts/many-replicas.sh run --rate 2500 --read-rate 200 --report-pause 5 --before 10 --after 10 --catch-up 120
```

The meter was at home, so a far read includes 80 ms, and far lag up to 120 ms of polling. Every read was checked, and all rows of one replica in each region.

| | Run 1 | Run 3 | One replica, alone on its machine |
|---|--:|--:|--:|
| Transactions a second, and their p99 from when due | 2,500, 3.7 s | **2,347,** 8.3 s | 2,500, 6.4 s |
| Four jobs, s | 12.4 | 13.7 | 11.4 |
| Worst lag at home, and in the far regions, s | **11.8,** 3.8, 1.3 | **10.9,** 1.4, 1.3 | 0.30 |
| That of the median replica, s | 1.3 | 1.2 | |
| That of the two leads, ms | 999, 953 | 902, 907 | |
| Replicas within 1 s | 2 | 5 | 1 |
| Median lag, nearest to furthest, ms | 30 to 162 | 36 to 174 | 35 |
| Slowest read, ms; none was wrong or unanswered | 634 | 769 | 153 |
| The source's cores | 3.23 | 3.21 | 3.34 |
| Of those, for the decoders' eight connections | 0.30 | 0.33 | 0.34 |
| The active decoder's cores, and MB | 1.06, 175 | 0.95, 162 | 0.63, 112 |
| The first copy, until all were healthy, s | 62 | 79 | 39 |

**Run 2 never began.** The copy was whole after 60 s, but 17 replicas were not healthy after 104 s, when the time allowed ran out. The one whose log was read had
begun a base backup of 509 MB late. The likely cause is many base backups at once, from the few replicas that had begun with the stream.

The worst lag is at the jobs' commits. On the slowest replicas 11.0 and 10.0 s of it was `staging`: the stagers had fallen behind. On one crowded
machine they waited for a core as long as they ran. The worst machine differed between the runs, and in the third it was the one that lost 34%. But crowding is
not all: that commit had spent 0.8 to 0.9 s before it left the decoder, so even the leads barely made it. That was not explained.

## Three faults

One run, with 2.5 million invoices so that the jobs stayed open. The active decoder's machine was destroyed 12 s into the run, a lead's at 28 s, and the primary's
at 35 s. The standby was promoted 2 s later. The load ended and all 47 replicas caught up, but **the machines were released during the last comparison, before the
load had printed anything. So this run has no verdict on its answers, and no slowest reads.** The nodes' logs give this:

| Fault | What followed |
|---|---|
| The decoder | Its partner had the slot after 4 s, resumed the four jobs from their bookmarks, and released commits after 10 s. Lag was still 6 s at the third fault |
| The lead | Its deputy left it within a second |
| The primary | The promotion was seen within a second, the WAL was read from 7 s later, and commits came after 34 s. Lag reached 42 s, and 56 s on the slowest replica. It was still 20 s when the load ended, 107 s after the promotion |

There was no fresh copy, but 128 copies of single tables. After the takeover the decoder did not take the catalog from the WAL again until the load had
ended. The likely cause of the lasting lag and of the copies is that it polled 5,000 tables' catalog beside migrations all that time. The jobs that the failover had rolled
back were read again for 14 s, from 1.2 GB back.

Two rehearsals on one machine, with 121 tables and 500 transactions a second, paused the processes instead. Every answer was right, none was missing, and the slowest took
121 ms. Lag reached 4.2 s for the decoder, 0.45 s for the lead, and 6.8 and 5.4 s for the primary.
A third, afterwards, had 5,071 tables, 2,500 a second, two replicas that were read, and jobs of 300,000 rows that were open only at the last fault. Every answer was
right, and none was missing. Lag reached 5.5, 0.46 and 7.1 s, and the slowest reads took 248, 6 and 26 ms. The catalog came from the WAL again within 3 s each time, so
the lasting lag seems to need long jobs.

## A decoder far from its source

One run each, with 171 tables of 646 MB, the same load, and one replica beside the decoder.

| | WAL, near | WAL, 80 ms | `pgoutput`, near | `pgoutput`, 80 ms |
|---|--:|--:|--:|--:|
| The first copy, s | 10.5 | 78 | 7.2 | 92 |
| Median lag | 17 ms | 2.2 s | 2.0 s | 14.9 s |
| Worst lag, s | 0.30 | 7.0 | 8.5 | 25.8 |
| Slowest read, s | 0.23 | 0.22 | 8.7 | 9.0 |
| Reads unanswered, of about 7,000 | 0 | 0 | 413 | 5,210 |
| Tables copied for 500 schema changes | 0 | 0 | 116 | 111 |
| The source's cores for the decoder | 0.32 | 0.15 | 0.85 | 0.57 |

No answer was wrong. With `pgoutput`, migrations cost copies, and reads that wait for those probably use up the load's connections. [Delayed reads](305-delayed-reads.md) fix no
buffer on such a link, and were not measured apart. The far copy made 8 MB/s of the link's 125, and with the WAL 25 s passed before it began. **Keep the decoder near its source.**

## Also seen

`freshet verify` logs in to the source for each table, and by reading takes a round trip to the furthest replica for each too. That would be seven minutes here, so it was not run.
