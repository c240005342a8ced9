# One way to copy

- **Topic:** Behind PostgreSQL

## The problem

The copy of all tables was one transaction under the slot's snapshot. Cut at 90%, it began again: 64 s for 32. It could not begin
while any transaction was open. The slot held all the WAL meanwhile, so with a cap of 150 MB under load it made six tries in 45 s and
never answered. Single tables had a second mechanism, which took 0.1 s each. [Entry 315](315-a-model-of-copying-in-ranges.md) modelled
the way out. This one says what was built, and where that differs from the plan.

## What was built

A slot now begins with a catalog in which every table awaits a copy, and the stream runs at once. Copies come in pieces. Each is a
large transaction, which commits once the stream has passed a landmark and a position that its own reader took afterwards.

| A table that is | is read |
|---|---|
| larger than a range, and has a key, if only a hidden one | in ranges, each by one connection under its own snapshot |
| up to 32 MB | in a batch of up to 1,000 tables, with one snapshot and one transaction |
| any other | alone under one snapshot, by half of the readers |

Ranges have 8 to 256 MB, and are sized so that those not yet kept are a sixteenth of the work. The last two rows are the old copy of one
table, with its held rows. A small table gains nothing from ranges, and that way handles counted rows and TOASTed values by itself.

## A sweep, in place of reads by key

The plan read each row again by key that had got a partial version. That needs the keys saved with every commit, printed as SQL for
every type, and compared by operators that a table's owner may have written. And past some bound it fell back on one snapshot, which a
busy table of a terabyte would always reach.

A range can only miss a tuple that was written after the measure. So one last scan, under one snapshot, reads the rows whose `xmin` is
no older than the oldest transaction that was running then. The state is one flag and one id. It costs a scan of the heap, without
TOAST, by all the readers. **That scan does not resume,** and holds its snapshot throughout. A change of key that leaves a TOASTed
value as it was still makes the table begin again under one snapshot.

The model now drives the product's `RangedCopy`. All of 2,000,000 seeds pass, of which 536,894 end with a sweep, and each of 27 rules
is needed by some seed. The sweep brought two:

| Rule | Seed | Without it |
|---|--:|---|
| `SweepFromOldestRunning` | 1787 | A transaction that was open at the measure, and had yet to write the table, moves a row. The sweep skips it |
| `FollowKeptPieces` | 14214 | A standby that lags is read after the primary was. It has the row's old tuple, which the sweep skips |

I had not foreseen the second, and 20,000 seeds did not show it. The product reads only the server that it streams from, and so
keeps it. Readers on another server would have to wait for its replay. The extra steps of a measure also made `WritersEndWhenSeen`
unreachable in 200,000 seeds, so a third of the seeds now have bursts that take a piece from its snapshot to its commit.

## What the model left out

- **Changes of schema.** Kept ranges are judged like any rows that replicas hold. A piece that is not yet kept is dropped if the columns
  change, and all are if the file does. A range that fails is believed only once the stream has passed it with the schema unchanged, so
  an enum's new label does not set a table aside.
- **A fresh copy's switch.** Replicas are held at their last snapshot, by the marks that pass over DDL. That alone would have dropped the old
  tables from the store beneath that snapshot, and so from a copy kept after a restore. So the new definitions are withheld too.
- **A physical slot that waits for nobody** sees only the end of older transactions, and takes their open savepoints for transactions.
  Such a commit used to cost a copy of all. Now it costs a copy of the tables that those savepoints wrote, unless these have waited for it.
- **Retention.** One open spool was never trimmed, and committed ranges would be. The stream is held from the origin until the copy ends.

## Figures

Each is one run, on 32 cores with a load of over 100, and with part of the decoder built without full optimization. So only the
processor times say much. The table has 401 MB and a UUID key, and the decoder reads the WAL.

| | |
|---|---|
| All connections ended at 90%, after 6.3 s | It answered after 7.6 s |
| A cap of 100 MB on the WAL, beside 1,000 commits a second of 15 kB | One try, 8.1 s |
| 10,000 tables of one row, until the last answers | 18.8 s, and 22.4 s for 0.1.0. The source took 19 processor seconds for either, and the decoder 13 for 6 |

| Processor ms for each MB, by `perf` | The source | Readers | The stream's thread | A replica's stagers |
|---|--:|--:|--:|--:|
| All values as text | 18.4 | 11.8 | 1.0 | 11.3 |
| Integers, times, UUIDs, bytes and `ctid` in binary | 16.5 | 9.9 | 1.1 | 12.5 |

Four connections of plain binary `COPY` took 1.0 s, which is at most 10 ms for each MB. Binary gained less than I expected: the server's time
goes to forming rows, whatever their format. It takes the extended protocol, since a binary cursor or `COPY` has one format for all
columns, and a type's binary form need not be known here. Floats stay text, because a table with no key must have one NaN.

A reader keeps one server process busy at best, so 16 should give up to 970 MB/s, which is also about what the stream's one thread can
take. 560 MB/s would use 22 cores in all. **That is arithmetic, and has not been measured.** A reader packs full runs while the
server is still sending, but asks for no answer ahead, since each query's size follows from the last.

## Wrong guesses

1. A small table gave up after a second of waiting for locks, to free its batch. One whose writers lock it in turn was then never copied.
   It now gets a reader of its own, and a range's patience grows with the time that it has failed.
2. A range that always fails kept the copy of all from ending, and so did one forgotten writer, while the held stream filled the disk.
   A table now has three tries, and a copy that stands still for a minute, or a fresh one for fifteen, ends without it.
