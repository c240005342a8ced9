# More workers for a backlog

- **Topic:** The store

**The problem.** A backlog drained at under twice a physical standby's rate in some shapes, with most of the machine idle. One run at 0.4 of the usual size, on a crowded machine:

| Shape | Times the standby's rate | Busiest threads |
|---|--:|---|
| Commits of three rows | 2.7 | The decoder's reader, 98%. The applier had 49% |
| Random UUID keys | 2.2 | The applier, 77%, and its workers, 55% each |
| One `COPY` | 1.5 | The decoder's reader, 61% |
| Rows of 40 columns | 1.6 | Four stagers at about 50% each |

Only two stagers could work on open jobs, to bound memory and leave room for a commit. A backlog's job is open until its last row. Over half of the time of applying random keys is RocksDB's search of its skip list, which waits for memory.

## Options

| Option | Outcome |
|---|---|
| [Seal a backlog of small commits](572-a-backlog-is-sealed.md) | Slower by the clock. Not tried again |
| Read the next batch while the workers write | It would save the applier's own quarter, but a snapshot's balances are taken from what has been read. Not built |
| Two flushes at a time, for long values | The boundary of flushes is reasoned for one. Not built |
| **Up to four more stagers and four more workers** | Built. Each takes two processors beyond the first four, and 2 GiB of `--memory`, so a small replica is as before |
