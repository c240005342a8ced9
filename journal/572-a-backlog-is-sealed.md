# A backlog of small commits is sealed

- **Topic:** The store

RocksDB's skip list was about two thirds of applying small commits. Its flushes and compactions, and the fold that the first reports then paid for, cost more again.

## Options

| Option | Outcome |
|---|---|
| Write only each row's last version in a batch | `freshet verify` takes snapshots at any commit, even within a batch. Not built |
| Keep recent versions in their frames, under a hash by key, for all busy tables | It would replace every path of reading, and risk short reads at all times. Not built |
| **Seal each table's share of a large batch, but only in a backlog** | Chosen |

A replica that keeps up writes as before, so its short reads do not change. One that is 4 MB behind takes up to a 32nd of its memory at a time, and its four
workers each seal a share. If commits are over a second old when they arrive, the applier waits up to 250 ms for such a batch.

These stay in RocksDB: a table with little in the share, a row with over eight versions in it, and all that no segment can hold. Indexes that are being probed get their runs before the segment is named.

## A segment across the horizon

After a crash, commits are applied again in other batches. An earlier segment may then hold versions on both sides of the horizon. A fold would pass it over, fill in
a partial row from that version's duplicate, and drop what lay beneath, which the segment's own copy of the partial row still needs. So such a table is not folded until
the horizon has passed the segment. To drop those segments at a start would not cover an applier that is restarted over an open store.

## Figures

Microseconds of a replica's processor time for a row, on a finished stream of 1.2 million rows, with 2GB. Single runs, with files in memory, on a machine with a load of 120 to 140.
The old binary was the shipped build. In the new, only `store`, `segments` and `replica` were fully optimised. Every row was checked.

| | Until it shows | Until it rests | After ten reports | In all | Standby |
|---|--:|--:|--:|--:|--:|
| Commits of three rows, before | 2.1 | 1.1 | 1.7 | 4.9 | 3.5 |
| After | 1.8 | 1.1 | 0.0 | 2.9 | |
| Random UUID keys, before | 3.4 | 1.5 | 3.9 | 8.9 | 2.8 |
| After | 2.1 | 1.7 | 0.0 | 3.8 | |

**By the clock the first shape was slower:** 7.1 s against 4.2, where the second took 3.0 against 4.0. The applier reads a batch and then waits for its workers, so the two never overlap.
Short reads during a backlog were not measured. A table that never lags can still leave any number of rows in RocksDB.
