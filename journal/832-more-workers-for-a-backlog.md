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

## Figures

Thousands of rows a second, at half the usual size, from one build in turn with `--memory 2000MB`, which gives no further thread, and with 16GB. The load on 32 cores fell from 45 to 20 meanwhile, so these are rough. Every row was checked.

| Shape | No further threads | Four and four |
|---|--:|--:|
| Random UUID keys | 636; 623 | 690; 1,553 |
| Rows of 40 columns | 394; 336 | 763; 1,043 |
| One `COPY` | 891; 3,260 | 2,391; 2,319 |

`COPY` shows no gain. In the best runs the decoder's reader is the busiest thread of every shape, at 68 to 75%.

## Timed in turn

Shipped builds on an idle machine of 32 cores, behind PostgreSQL 18.7 with the physical WAL. Thousands of rows a second, in all three runs. A limit of time cut off the shapes `copy` and `indexed`.

| Shape | `d86555c7` | `063be055` | The standby, beside `063be055` |
|---|--:|--:|--:|
| `small` | 1,391; 1,380; 1,259 | **1,191; 876; 935** | 463; 409; 455 |
| `wide` | 716; 724; 723 | 1,093; 986; 1,062 | 532; 504; 480 |
| `jsonb` | 55; 54; 55 | **54; 51; 51** | 59; 59; 54 |
| `uuid` | 1,094; 1,223; 1,120 | 1,675; 1,364; 1,533 | 477; 436; 446 |
| `update` | 1,375; 1,089; 1,170 | 1,147; 1,307; 1,257 | 303; 293; 264 |

**Small transactions drain about 30% slower than at `d86555c7`,** and `jsonb` 7%. Neither is traced. The decoder's reader is the busiest thread for small transactions.
