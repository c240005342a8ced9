# 391. The whole night again

**The question.** Does [the first job](01-the-job.md) still meet its target, flat out and at full size: a worst lag under 1 s on twelve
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
