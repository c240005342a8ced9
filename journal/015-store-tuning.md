# The store's memory, and reading hot rows

- **Topic:** The store

All figures are from `crates/store/examples/measure.rs`, on a 32-core machine that was shared and often
overloaded. Sizes can be trusted; speeds are rough, and only those within one comparison mean much.

## Memory

The spike outgrew its budget, and suspected indexes and filters. They are now partitioned and live in the
block cache. That was not enough. With a budget of 100 MB, the whole process peaked at:

| Setting | Work | Peak |
|---|---|---|
| A quarter held back, 64 MB files, five compactions at once | part of a load of 60M rows | 140 MB |
| Files of an eighth of the budget, two compactions | all of that load | 115 MB |
| The same | 4M rows loaded, read and rewritten | 143 MB |
| **44 MB and a sixth held back** | 4M rows loaded, read and rewritten | 95 MB |

Much of the excess is memory that jemalloc has not yet returned, which follows the rate of writing and not
the budget. Returning it at once cut a load's peak from 103 to 78 MB, but its speed from 616,000 rows a
second to 169,000. So the reserve has a fixed part.

At full size, 60M rows of 330 bytes were loaded, read, rewritten and swept under a budget of 262,144 kB,
and the process peaked at 259,596 kB. The rows compressed about fourteen times, to fit the disk. The
rewrite ran at 326,000 rows a second and the sweep took 69 s. Small batches waited up to 276 ms, at a load
average of up to 85; that has not been repeated on a quiet machine. A million cuts in one transaction,
with a restart, peaked at 68 MB under a budget of 16, so cuts can outgrow the reserve.

A cursor keeps old memtables alive, so a report with a slow client could hold any amount. Renewing the
cursor every so many rows does not help a scan that has stopped. A scan therefore copies out a page of at
most 512 kB and closes its cursor. It reads 2 to 3M rows a second.

## Compactions must not be too polite

RocksDB can put its compactions at the lowest priority, and we began with that. But a hot row has a
version in every unmerged file, and a seek pays for each. Eight readers on four cores, beside 120,000
writes a second, after about twenty seconds:

| Niceness | Unmerged files | Reads/s |
|---|---|---|
| 19 | 25 | 9,000, and falling |
| 10 | 9 to 19 | 19,000 |
| **5** | 13 | 20,000 |
| 0 | 7 | 49,000 |

Five is a compromise. What giving way gains for commit lag has not been measured; if it proves to be
little, zero is better.

## Stopping at the memtable

A hot row's newest version is nearly always in a memtable, but versions are written in any order, so
finding one there proves nothing. The *waterline* is the highest position written when the last flush
began. A version above it is the newest, and the files need not be asked. In a trial without the check,
alternating with the full seek five times, reads of Zipf keys ran at 144,000 to 309,000 a second against
63,000 to 121,000. With the check, a later run gave 240,000 to 262,000 on eight threads, at a load average
above 60. A row that is not hot pays for one more look at the memtables.
