# Sharing a backlog

- **Topic:** Small transactions' speed

**Problem.** A replica should apply a backlog twice as fast as the primary can make it, and the primary can make 120,000 small
transactions a second. One applier thread spends nearly half its time finding places in the memtable's skip list.

**Options.**

- *Hand every batch to a pool.* Not tried: it puts two wake-ups on the path of every commit, to help only when there is a backlog.
- *Drop versions that a later commit of the same batch replaces.* Not tried: `freshet verify` may read at any commit.
- **Cut a large batch in up to four, and publish when all are written.** Chosen. Applying is a blind write, so the parts need no order.
  A part has at least 64 kB, so a replica that keeps up works as before, on one thread. The simulator's small budgets make parts of
  one transaction; with the wait for them taken out, it fails.

**Measured** with `scripts/backlog.sh`, on 32 shared cores at a load average of 50 to 70, so the rates are rough. They run from the
replica's resuming, and include connecting again and fetching.

| Backlog | One thread | Four | Processor time for each, one and four |
|---|---|---|---|
| 5 or 6 s flat out: 100,000 to 416,000 transactions | 234,000; 156,000; 70,000 a second | 280,000; 293,000 | 8.8, 12.2, 14.8 µs; 12.3, 12.8 |
| 60 s at 40,000 a second: 2.4M | 183,000 | 490,000 | 12.1; 11.4 |

A region of three, paused for 259,000 transactions, was level after 0.9, 1.1 and 1.3 s. That was on loopback, and five minutes was
not tried. At 5,000 a second, median lag was 1.5, 1.1 and 1.1 ms before, and 1.4, 1.5 and 1.1 after.

**On one core,** which other programs shared, the whole replica took 61% of it at 38,000 a second: 16 µs each. Two runs in which the
primary managed only 30,000 a second took 25 µs (before) and 29 (after), with worst lags of 296 and 246 ms. The cost of each falls
as batches grow, to the 12 µs above, so a replica that is short of processor time lags a little rather than falling behind.
