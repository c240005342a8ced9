# 391. The whole night again

**The question.** Does [the first job](01-the-job.md) still meet its target, flat out and at full size: a worst lag under 1 s on twelve
replicas in three regions, in three runs of three? It [last did](244-earlier-benchmarks.md#the-whole-night) before admission control, the
fixes and row pages. Only separate machines can say, since fifteen copies of 20 GB fit neither one machine's disk nor its cores.

A smaller question comes first, on fewer machines: how fast a primary of 8 cores now runs the job, with one voter and with three, and
how few cores and how much disk a replica needs for it.

## A rehearsal on one machine

At `eb0381fa`, three voters, two decoders and five replicas shared a crowded machine, with 2,000 small transactions a second, a job of
300,000 rows and five more. The worst lag was 135 ms, every answer was right, and `freshet verify` agreed.
