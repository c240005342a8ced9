# What three voters added to a commit

- **Topic:** Small transactions' speed

**The problem.** With every node on one machine, three voters' median latency was 5% above that of [two copies](101-raft-over-the-wal.md), and 29%
above during a job. Nobody had profiled it.

**Wrong guesses.** Entries are copied twice on their way to a link, and Raft's lock is taken more often than it need be. Neither is among the 25 costliest functions of
the threads that write and send the WAL with one voter, and with three a link's whole thread took some 30 µs for each message, send included. We left both.

**What it was,** on 8 cores at 10,000 a second, with a job of 600,000 rows:

| Median during the job, ms | Two copies | Three voters |
|---|---|---|
| As it was, but with no decoder's sync | 3.0, 2.9 | 4.1, 3.5 |
| With all files in memory | 1.8, 2.0 | 2.9, 3.2 |
| With followers' and replicas' bulk threads in `SCHED_IDLE`, one run | 2.9 | 3.2 |

So it was not the disk, but waiting for a core. A commit woke six threads in turn where it had woken four: each direction went
through the link's task. On a machine that three stores keep busy, every one of those may wait.

| Option | Verdict |
|---|---|
| **Whoever makes a message sends it** | Chosen. The link's task [lends out its connection](../crates/consensus/src/outbox.rs) while it is idle, and is woken only for what is large or would block. The protocol is as it was |
| **Decoders do not sync before they release** | Chosen. That was left from when a decoder held a copy that counted. It moved the median by less than it varies, but took 0.6 ms off the lag and a third off a decoder's work. Behind PostgreSQL they still sync, since positions there are their own |
| **Followers replay every 4 ms** | Chosen, for 3 µs of a follower's 54 |
| The thread that reads an append also syncs it | Not tried: a slow disk would then silence the answers to heartbeats |
| `SCHED_IDLE` for bulk threads | Not kept: it needs `unsafe`, and a starved thread may hold a store's lock |

Five runs each, in turn, with a job of 300,000 rows. The last row also has replicas that seal segments, which leaves the machine less busy.

| Median of the runs' medians, ms | Before the job | During it | On a slower machine, four runs |
|---|--:|--:|---|
| Two copies | 2.6 | 4.1 | 3.6 and 5.8 |
| Three voters, before | 3.0 | 6.2 | 5.4 and 9.5 |
| Three voters, after | 2.6 | 4.1 | 4.4 and 7.0 |

[On 32 cores](244-earlier-benchmarks.md#the-commit-path) three voters are now level before a job, and 7% quicker during one. That build also holds jobs
back for small transactions' sake, and its job took 39% longer, so the last figure is not this work's alone.
