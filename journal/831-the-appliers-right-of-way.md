# The applier's right of way

- **Topic:** The store

**The problem.** A replica whose host took a quarter to a half of its processors lagged by 1.5 s, in [two nights](525-where-the-time-goes.md). Stagers, compactions and the vacuum had more processor time than applying did, though they were nicer.
Niceness shares each processor only among the threads that queue for it, and a batch is done when the last of its four workers is.

## Options

| Option | Outcome |
|---|---|
| Raise the applier's priority | It takes a privilege that most containers lack. Reasoned |
| Make every other thread nicer | Sessions would then lose to other programs on the machine. Reasoned |
| Pause background work whenever the applier is behind | A backlog on a machine with idle processors would drain more slowly. Reasoned |
| **Pause it when a batch that is behind takes twice as long as its heaviest share computes** | Built. That also counts what the host takes |
| A credit that is spent as soon as it covers one lease | **Throttled nothing** once the first 5 s were spent: a batch of staging outlasts the gap between two leases |
| **A pause begins only with 2 s of credit** | Built |

A claim lasts 250 ms, and pauses stagers, the vacuum, routine counts and compactions. Flushes go on, since writers need them, and so do compactions that are behind, and the work that spares readers: marks and indexes.
The applier gives the claim up before it waits for a job's rows. No pause lasts over 10 s, and background work has at least a quarter of the time, so its debt grows only while the machine is too small.

## Figures

Two replicas, one of each build, followed one PostgreSQL side by side, on one core each of a crowded machine. It took 70,000 random rows a second in small commits, and a job of about 400,000 a second.
Both were stopped for 54% of every 40 ms, for 15 s. The worst lag, in seconds, in two runs:

| | Before | With the first credit, of 5 s |
|---|--:|--:|
| In the first 5 s of that | 2.0; 2.4 | 1.4; 1.3 |
| In all 15 s | 3.4; 4.1 | 3.1; 2.5 |
| At the job's commit, 6 s later | 2.6; 4.4 | 4.4; 4.8 |

With a busy process that took 40 to 45% of the core in place of the stops, neither passed 0.3 s.

## What is left

A job's commit still waits for whatever of it is not staged. If the machine was too small for small commits and the job together, no order of work spares that, and a pause moves the lag from the small commits to it.
Sessions are not paused.
