# One copy into each region

- **Topic:** Regions

**Problem.** Four replicas that each follow a decoder put four copies on the long link. With one lead they put one, but
when the lead is lost all three of its followers want a decoder at once.

**Choice.** No election: the lists settle it. A replica lists its parent, its elder siblings, and then two nodes from
beyond the parent. So only the eldest child goes to a decoder, and the others wait 1.5 s for it to get there. Each has three
children at most. The first layout gave grandchildren their parent's list, decoders included, and a test found that the
decoders were then watched by more replicas in a large tree. They now list a grandparent and an uncle.

A region that was cut off for longer than `--retain` needs seeds. A replica that is copying one used to refuse its
followers, who would each have asked a decoder. Now it keeps them waiting. In the simulator, after a cut of 300 s, all
three took their seed from the lead. They did knock at the decoders first, and were refused.

**200 replicas on one machine**, in three regions, `--replica-memory 128MB`, idle for 10 s. The machine was crowded, so
processor figures are rough.

| | 12 replicas | 200 replicas |
|---|---|---|
| Until all answer | 2 s | 4 s |
| The primary: share of a core | 2.6% | 2.5% |
| A decoder: share of a core, threads, followers | 4.1%, 32, 3 | 4.1%, 32, 3 |
| A decoder: bytes sent a second | 2,289 | 2,258 to 2,313 |
| A replica, median (most): share of a core | 2.0% (3.3%) | 1.8% (4.8%) |
| threads | 75 (83) | 76 (98) |
| open files | 113 (154) | 118 (231) |
| peak memory | 41 MiB (42) | 41 MiB (45) |

A checked night of 15 s at 200 transactions a second passed on both, with a worst lag of 41 and 248 ms on the two replicas
that it read, and `freshet verify` found all 200 equal. At the start, a replica takes its seed from whichever upstream is
ready first, so there were 166 returns to a preferred one.

**What would limit 1,000.** Not the primary or the decoders, which see the same six followers. The tree would be six
replicas deep, and each level adds its own forwarding and its own chance of a stall. Whatever is passed up the tree does
grow: each start asks the primary for its position, and so does each replica whose sessions set `max_staleness`. On one
machine, 76,000 threads and about 18 cores of idle heartbeats would come first.
