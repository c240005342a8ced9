# Staging eagerly, against applying at commit

- **Topic:** The job, and the idea

## The problem

The baseline spools an open transaction on the replica and writes it to the store when it commits. That is some ten times
quicker than PostgreSQL's subscriber, but its lag still grows with the transaction: from 1 s at 0.75M rows to 33 s at 12M.

## Options

- *A faster apply at commit.* The baseline already stages on four threads, at 0.4 to 1.2 million rows a second. 60M rows in a
  second would need fifty times the best of that.
- *Hold the primary's COMMIT until the replicas are ready.* The lag would vanish from the chart and reappear in the job.
- **Stage as the chunks arrive.** Chosen. Because versions are blind writes that are invisible until their transaction's fate
  changes, the whole difference in the code is which spools the stagers' feed covers.

## Numbers

One replica, 10,000 small transactions a second, a flat-out job, 8 cores; the two modes on the same machines, one after the
other. [docs/benchmarks.md](244-earlier-benchmarks.md) has the rest, and PostgreSQL beside them.

| Rows | Worst lag, at commit | Worst lag, eager | Job time, at commit | Job time, eager |
|---|---|---|---|---|
| 0.75M | 985, 729, 645 ms | 17, 10, 15 ms | 11.5, 6.1, 5.7 s | 6.3, 6.7, 5.9 s |
| 3M | 4.2, 2.6, 3.2 s | 24, 15, 39 ms | 27.9, 18.2, 19.7 s | 36.3, 19.5, 17.8 s |
| 12M | 33, 20, 22 s | 77, 42, 27 ms | 87, 114, 72 s | 92, 113, 72 s |

## What it costs

A replica now writes rows that may be rolled back, and must collect them afterwards; at commit it would have skipped them.
Its reports step over an open job's versions. And the job's load on the replica's disk moves from after the commit to
during the job, where it competes with the small transactions.

## A wrong guess

We gave replicas the primary's rule for holding back bulk writes: wait while sixteen files are unmerged. But a flat-out job
goes exactly as fast as the primary's compactions allow, so a replica under the same rule is at best as fast, and never makes
up what it loses. On a starved machine we saw a committed transaction wait for the disk with 6 MB left to stage. A replica now
allows twice the primary's backlog of compactions, and three times once a commit is waiting. This was reasoned from that one
sighting; it has not been measured apart from other changes.
