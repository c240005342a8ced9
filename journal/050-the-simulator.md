# A simulator for the whole cluster

- **Topic:** Testing

**Problem.** The primary, the decoder and the replica each had tests of their own, and had never met a fault
together. Real processes give a few runs a minute, and a failure among them cannot be repeated.

**What is true?** The judge must not trust what it judges. These were weighed on paper.

| Option | Verdict |
|---|---|
| Compare replicas with the primary | Blind to the primary's own mistakes, and says nothing between two comparisons. |
| Build a model from the WAL | Trusts the log, the runs and the cuts: half of what is under test. |
| Build it from what clients sent and got back | **Chosen.** Each commit has its state, so any view can be held to the exact prefix that it names. |

That leaves commits which had a place in the log when the primary crashed. Its position after the restart cannot
settle them, since recovery's aborts take the same LSNs. So every transaction writes a receipt row, as a careful
real client would. Every row also carries the number of its write, so a failure says whose row it was.

**Which faults?** Each seed draws its own subset of the 19 kinds, from none to all, and its own topology and budgets.
Fallback lists may form cycles. That was meant as a corner, and found most of the bugs.

**Refetching hides bugs.** A node that finds its data wrong throws it away and is soon right again, so the six
promises hold and the bug lives on, costing hours at full size. Hence a check of its own, `refetch`. It was the
first to catch six of the planted bugs.

**Regressions are circumstances, not seeds.** One more random draw anywhere gives every seed another run, so a pinned
seed would pass for ever after the next commit. A regression is a small topology and a script, told with a few seeds.
Each was seen to fail before its fix.

**Cost.** A seed is up to 24 simulated seconds of faults, then healing, with three to seven nodes. 12,000 seeds took
52.5 s on 12 threads of a shared machine: about 50 ms of one core each.

**What it cannot see.**

- A task is interrupted only at an `.await`, and disk calls take no time. Races inside a blocking stretch, between real
  threads, are out of reach. Stagers and checkpoints now yield in the middle for that reason: before, no chunk was ever
  overtaken, cut or aborted between being claimed and being staged.
- RocksDB, SQL and resident memory are not in it. For promise 5 it holds the reorder buffer's count and the disk.
- The primary's own disk is never emptied, swapped or damaged.

**Wrong guesses.**

- A panic in a task was thought to fail the run and print its seed. In a whole cluster it aborted the process, because
  Tokio dropped the other tasks in the middle of scheduling. A planted bug showed that; no real one had panicked.
- `freshness` took the cluster to be healthy once all had caught up. But a bit flipped in the storm may be found
  seconds later. Lateness is now excused from the moment that a damaged node refetches; refusing to answer is not.
- Floors of 1 MB and 64 MB under the decoder's buffer and the replica's backlog meant that no tiny budget ever bit.
  They now give way to a node whose whole memory is smaller. One bug was behind them.
