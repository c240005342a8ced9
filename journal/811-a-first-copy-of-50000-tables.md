# A first copy of 50,000 tables

- **Topic:** Behind PostgreSQL

With [signs of life](810-signs-of-life.md) on their own thread it ended with two decoders. All figures are from single runs of a quick build (opt-level 1) with the WAL, on a machine with a load of 50 to 75 on 32 cores.
The tables had ten columns and twenty rows each.

| Found | Now |
|---|---|
| The reading that lists the tables and the first poller's shared a thread. Each left the other's answer unread for over a second, the source hung up, and the session began again | That poller has a thread of its own |
| `ZSTD_createDCtx` and `ZSTD_createCCtx` took 14% of the session's thread. Making a context executes `cpuid`, which a virtual machine traps | Each thread keeps its contexts |
| Each look-up in the catalog's rows decompressed a page: 14% | A thread remembers its last 32 pages: 2% |
| A status went through all tables under a lock that each frame takes | It takes a clone |

| | Before these | After |
|---|--:|--:|
| Until the copy is whole | 113 s | 95 s |
| The session's thread | 58.6 s | 40.2 s, and 4 s on the poller's |
| Sessions begun again; mirror's readings cut short | 1; 2 | 0; 0 |
| Afterwards, worst lag beside migrations; after a kill of the active decoder | 0.18 s; 0.5 s | 0.19 s; 0.8 s |

The changes were timed together. Their shares are from `perf`.

## Left

No step of the decoder's grew faster than the tables between 2,500 and 50,000: its thread took 1.0 to 1.3 ms for each, also as partitions of one table, and with `pgoutput` up to 10,000.

- On the source, each reader of each batch looks through the whole catalog for code that planning would run. That is quadratic, and took 0.9 to 3.6 s at 10,000 tables. Sharing one look would let a table be read that is newer than the look.
- While tables wait for their copy, every status lists them all. That took a fifth of a core on the decoder and on the replica.
- A first start reads the catalog's rows four times.
