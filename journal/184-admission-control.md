# Large transactions get what small ones leave

- **Topic:** The primary

## The problem

A primary had 8 cores to itself, and took 40,000 small transactions a second from another machine. Four flat-out jobs took their
p99 from 10 ms to 100 and 160. On a machine whose host took a quarter of its time, the rate fell to between 26,000 and 32,000, and the p99
was 7 to 22 s, with any number of jobs.

The kernel's figures for each thread showed no disk in this. Small transactions alone kept 5 to 6.5 of the 8 cores busy. With
jobs, the sessions' threads waited for a core four times as long as they ran. The only throttles on a job were memory,
compaction's backlog and decoders, and none of them knew of small transactions.

## The design

CockroachDB's admission control measures how long runnable work waits for a processor, steers a budget for *elastic* work by
that, and has long work ask again after each slice. We took that shape, and differ in three ways.

- **The budget is work, not processor time:** bytes of changes, and 256 more for each row locked or written. What a row costs later, in the
  stager, the WAL and flushes, is in proportion. It needs no clock for each thread, so the simulator runs it. And since it is charged where
  rows are locked and written, it covers INSERT, COPY, DDL and jobs of single-row statements alike.
- **There is one budget, with three signals:** the foreground's queue ([185](185-two-pools-of-sessions.md)), and the latest small commit's
  wait for the log and for the store. A task samples them every 10 ms. A small transaction pays one atomic store.
- **There is no limit until something is delayed.** A delayed period cuts it by 15%, and any other raises it by 1.5%.

The floor is 19,000 rows a second, which ends the night's job within the hour. It was half that in the trials below.

## What was tried

Four jobs in key order. **The host's speed changed twofold within minutes**, so only rows between rules ran close enough together to compare.

| | Rows, millions | Small p99, ms | Jobs, s |
|---|--:|--:|--:|
| First limits: 2 ms of queueing, 8 ms for log and store together | 3 | 43 | 91 |
| The code before | 3 | 100 | 24 |
| | | | |
| Looser limits, about those of today | 1.2 | 18.6 | 8.3 |
| The code before | 1.2 | 160 | 7.5 |
| | | | |
| The looser limits | 3 | 21.6 | 22 |
| Compactions yield every 128 versions | 3 | 22.9 | 15 |
| Compactions, stagers, helpers and long sessions in `SCHED_IDLE` | 3 | 14.1 | 19 |
| No limit: only the two pools, and the yields | 3 | 24.1 | 9 |
| | | | |
| **Compactions paced with the limit** | 3 | 19.8 | 71 |
| Not paced | 3 | 26.3 | 50 |
| | | | |
| Paced, twice | 2.1 | 19.7, 20.2 | 18, 40 |
| With time slices of 6 ms for those threads, so that others preempt them | 2.1 | 17.8 | 43 |
| With no limit | 2.1 | 109 | 16 |

- **The gate alone was not enough.** With jobs at the floor, sessions still queued whenever compactions took more than a core, which they do
  seconds after the writes that cause them. So the compaction filter now sleeps, to hold them to three times the limit and half a core more. Flushes are not
  paced: every writer needs them, and they follow the gate closely.
- **`SCHED_IDLE` was the best, and was not kept.** A process without privileges cannot leave it, so it has no floor. Small transactions that
  fill the machine would starve the compactions that they need themselves. It and the time slices also need `unsafe`.
- **Taking turns equally failed.** With a queue in which each job went on by 64 kB, 3,000 statements held their parse trees until all ended together.
  Those that waited for that memory saw no movement for 10 s, and failed with `53200`. Now the oldest goes first, for 4 MB at a time.
  **That did not cure it:** one later run of 3,000 jobs in random order failed so again, after 70 s. We think that a session which waits for memory
  counts only its queue's movement, and not that others are borrowing memory and ending. That is not confirmed, and not mended.

## What it costs

[The results](244-earlier-benchmarks.md#small-transactions-beside-jobs) have all the runs. On a full machine a job is up to four times slower than it was, and
at the floor if small transactions leave nothing, as they do when they run flat out. A transaction of over 75 rows is elastic too, and holds its locks while it
waits; it passes the queue of large ones. A scan that finds nothing to change is not charged, and has only a lower priority.
