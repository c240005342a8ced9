# Two pools of threads for sessions

- **Topic:** The primary

**The question.** Sessions had three kinds of thread, and moved between them by a credit of short polls. Beside that there are
[permits](055-thousands-of-jobs.md) and [helpers](091-working-ahead.md). Could [admission control](184-admission-control.md) replace them all? Each simpler
design was built, and was to be kept unless it lost by over a tenth.

The old threads also had a fault of their own. Once a pipelining client was behind, its polls were long, so it lost its credit and went to its own thread. Then 64
such threads competed with the WAL's, and a thousand jobs had a thread each at the same priority.

## Threads: replaced

Thousands a second, on 8 cores that the load shared, in turns. The last two rows are from another machine, and the last is of a later commit, in which small writes are cheaper.

| | Reads, 1 connection | Reads, 64 | Writes, 1 | Writes, 64 | Writes, 64 pipelined |
|---|---|---|---|---|---|
| Three kinds | 9.6, 10.3, 9.7 | 155, 148, 148 | 2.4, 2.2, 2.0 | 40, 27, 45 | 80, 53, 73 |
| One pool | 9.8, 7.2, 9.0 | 163, 150, 196 | 1.9, 2.4, 2.3 | 44, 49, 45 | 128, 140, 106 |
| Two pools | 6.3, 5.4, 8.0 | 142, 126, 177 | 1.5, 0.9, 2.2 | 47, 27, 53 | 113, 100, 130 |
| | | | | | |
| Three kinds | 8.4, 8.0, 10.7 | 140, 144, 188 | 1.9, 2.0, 1.9 | 47, 46, 49 | 79, 77, 76 |
| **Two pools, with a deputy** | 8.1, 8.7, 8.5 | 169, 178, 173 | 1.8, 1.8, 2.1 | 47, 48, 60 | 152, 129, 125 |

One pool and two run the same code here, since nothing steps aside, so their difference is the machine's noise. Both woke a second thread for
each request, to watch the sockets during the poll, and a lone connection lost up to half. Now a deputy looks once a millisecond instead.

The second pool is a dozen lines. It is kept because a statement parses, and reads its first rows, before admission knows of it. One pool was not measured beside jobs.
Tokio's own pool was not used: it cannot grow when its threads are stuck, and [one long poll can hold up its sockets](083-checking-every-promise.md).
The scheduler is no shorter than it was, but the credit, the return from a stalled pool, and the budgets of memory and files for threads are gone.

**Wrong guess.** A poll that took over 10 ms at first sent its session to the background. Under 3,000 jobs small transactions were preempted for that long, went there, and so became slower
still: their p99 was 1.7 and 3.9 s. Now only stepping aside moves a session.

**A crowd.** When 3,000 jobs begin together, their first statements queued ahead of everyone for up to 250 ms. So sessions that have kept to short
statements go first. Taking turns one for one, small transactions' p99 was 25 to 57 ms, and their worst wait 85 to 269; at eight to one, 17 to 39 and 61 to 142.

## Helpers and permits: kept

| One job of 1M rows alone, s | Key order | Random order |
|---|---|---|
| Three kinds of thread | 3.2, 3.6, 3.2 | 8.5, 8.4, 7.3 |
| Two pools | 3.4, 3.5, 4.0 | 7.5, 7.4, 9.4 |
| Two pools, and no helpers | 4.6, 4.7, 4.9 | 21.4, 21.2, 22.1 |

Admission can only slow a job, and helpers are what make it fast on an idle machine.

Without permits, 3,000 jobs of 1,000 rows peaked at 1,831 MiB under `--memory 1GB`, against 701 with them and 679 before; one run each. They took 13.3, 11.5 and 13.1 s.
Admission sets no limit when there are no small transactions, so it cannot bound memory.
