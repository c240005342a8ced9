# The whole night again

- **Topic:** Regions

*Changes to code or to the manual that this entry describes are at `706dbbda`, and [were taken back](440-the-fourth-stage.md).*

**The question.** Does [the first job](001-the-job.md) still meet its target, flat out and at full size: a worst lag under 1 s on twelve
replicas in three regions, in three runs of three? It [last did](244-earlier-benchmarks.md#the-whole-night) before admission control, the
fixes and row pages. Only separate machines can say, since fifteen copies of 20 GB fit neither one machine's disk nor its cores.

A smaller question comes first, on fewer machines: how fast a primary of 8 cores now runs the job, with one voter and with three, and
how few cores and how much disk a replica needs for it.

## A rehearsal on one machine

At `eb0381fa`, three voters, two decoders and five replicas shared a crowded machine, with 2,000 small transactions a second, a job of
300,000 rows and five more. The worst lag was 135 ms, every answer was right, and `freshet verify` agreed.

## Sizing it

Two small clusters ran `eb0381fa` at full size, side by side: one with a lone voter and one with three, of 8 cores each. Filling the tables took 92 and 104 s.
No run here reached the job's commit.

**On 64 connections the job runs at its floor.** Both held about 40,000 a second, but after 9 minutes their jobs were at 18% and 17%. We stopped them after 16, at 33% and 50%.
The lone voter's cores were a quarter idle, and the job's own threads took 3% of them. [Admission control](184-admission-control.md) cuts the limit by 15% in a delayed period and raises it by 1.5% in
any other. So it sinks to the floor once a period in twelve is delayed, whether or not the job is the cause. We left that as it is: a looser rule would be paid for by the orders.

| A replica's cores | Its slowest commit in those 16 minutes, by its own log |
|--:|---|
| 2 | **16.0 s** behind one voter and **10.2 s** behind three, nearly all of it in applying. The first said that it was starved of processor time |
| 3 and 4, 80 ms away | Under 0.8 s, which was while the tables were being filled |

**On 8 connections,** with up to 128 transactions in flight on each, sessions do not queue for threads. Three voters then held about 40,000 a second, and their job was at 98% after 857 s,
when our time on the machines ended. A replica then had 21 GB on its disk of 25, and the leader 15. The lone voter made only 14,000 to 28,000 a second, while its host took half
of its processors' time, and we stopped it after 33 s. Eight trials of 28 s with other settings said nothing: most of that time went on the load's start.

So the night needs replicas of four cores, and 8 connections if the job is to go faster than its floor.

## Three nights

**The target was missed: one run of three met it.** They ran side by side at `eb0381fa`, which is before the release's last fixes.

Each had 18 machines of its own: a leader of 8 cores, two followers of 5, two decoders of 3, twelve replicas of 4, and 8 cores for the load. Four replicas were at home, four 60 ms
away and four 80 ms away, and lag includes that round trip. A machine could send 1 Gbit/s to another region, and the three nights together 3. The network's tunnels use
the machines' own processors, whose speeds differ up to twofold. Order keys were recycled and the replaced rows repetitive, [as before](084-the-whole-night.md).
Unlike before, there were 8 connections, and no replica was restarted, added or capped.

| | 1 | 2 | 3 |
|---|--:|--:|--:|
| Worst lag | **2.62 s** | 606 ms | **1.17 s** |
| Replicas that passed 1 s | 4 | 0 | 1 |
| p99 on the slowest; in the worst minute | 1.73; 2.55 s | 157; 304 ms | 210; 894 ms |
| Worst lag after the job | 199 ms | 176 ms | 468 ms |
| Small transactions a second | 40,000 | 40,000 | 40,000 |
| Their p99 before the job; during it | 56; 57 ms | 150; 195 ms | 23; 34 ms |
| Job time | 759 s | 911 s | 432 s |
| Its COMMIT; its slowest ROLLBACK TO | 11; 66 ms | 15; 64 ms | 13; 264 ms |
| The last of the 301 jobs to be visible, after | 2.40 s | 614 ms | 1.21 s |
| The longest from a job's commit to a first report of it | 13.2 s | 4.6 s | 4.9 s |

Every answer was right, and after each night `freshet verify` found both followers and all twelve replicas equal to the leader.
In the third, a replica used at most 21 GB of disk and 1,158 MiB of memory.

**The 20 GB commit is not what costs.** In all three, the worst lag came as the 300 other jobs committed together. The replicas' own traces say where it went:

- In the first, three replicas of one region waited 1.3 to 1.5 s for staging. Their lead's four cores were full, and it fell 2.5 s behind in applying. They get their spools through it, which probably held them up.
- In the third, the slowest spent 505 ms waiting for staging and 532 applying, with 6% of its processor time idle. Another once lost 932 ms on a link.
- In the second, the same two steps took 246 and 337 ms.

Larger replicas may therefore meet the target, but we did not try them.

```sh
export REPLICA_FLAGS='--retain 1GB' DECODER_FLAGS='--memory 256MB --retain 2GB'    # and NODES
scripts/whole-night.sh serve HOST      # on each machine; then `freshet voters lead` names the largest
scripts/whole-night.sh load
scripts/whole-night.sh night --connections 8 --pipeline 128 --burst-at 200 --before 20 --after 30 --seed 1    # 2, 3
```
