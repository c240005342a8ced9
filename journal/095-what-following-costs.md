# What following costs, thread by thread

- **Topic:** Small transactions' speed

**Problem.** A replica should follow 40,000 small transactions a second on one core, and a decoder on half of one.

**Measured** from the scheduler's own counts, in percent of a core, with two decoders and three replicas. The machine's load average
was 100 to 240, and the primary managed only about half the rate.

| | 21,900 a second | 23,500 a second |
|---|---|---|
| A replica | 43.5 | 40.3 |
| its applier and writers | 28.3 | 27.1 |
| flushes | 7.2 | 6.1 |
| the commit lane | 2.9 | 3.8 |
| A decoder with two followers | 8.4 | 12.0 |
| sorting and syncing | 5.1 | 7.8 |
| serving its followers | 2.3 | 3.6 |

**The first guess was wrong.** Wake-ups, system calls and copies were expected to matter. A lane takes one read and one write for
each group of commits, and all of a replica's system calls came to about 7% of its time. Decoding each frame twice, once to
check it and once to apply it, is under 2%. One function is 35%: finding a place in the memtable's skip list.

**Tried: a memtable of 8 MB,** for a shorter list, on one of two replicas that followed the same 16,900 a second. Applying fell from
15.7% to 11.7%, and flushes and compactions rose from 9.2% to 13.1%. The whole was 29.8% against 29.7%, so nothing was changed.

**What this does not show.** Syncs were slow, so there were only 130 to 250 groups a second. On a quiet machine groups are smaller
and wake-ups more. `scripts/backlog.sh one-core` gives the replica's and the decoders' shares together.
