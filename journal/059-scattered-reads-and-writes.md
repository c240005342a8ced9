# The store under a job in random order

- **Topic:** The store

The setting is that of [58](058-borrowed-threads.md): 10M rows, `--memory 300MB`, an overloaded machine. Each figure is
from one run.

## Reads

A cold lookup needs a filter and a piece of the index for each level, and one block of rows. The blocks of rows are never
wanted again, yet they pushed the rest out of the cache.

| Change, each on top of the last | Helpers, µs a row |
|---|---|
| None | 34.7 |
| No filter in the last level; the first level's index and filters pinned | 27.1; 29.2 over a longer run |
| Only one key in sixteen leaves its blocks in the cache | 22.2 over a longer run |

RocksDB cannot be told to cache the index but not the rows; one in sixteen does the same by odds. Without the last filter,
inserting a key among old ones costs a block read. Smaller blocks were not tried: they would double an index that
only just fits.

The store kept 400 files open, and 60M rows rewritten make more than that. With 80 allowed for 116 files a lookup took
37.5 µs against 22.1. The number now follows the budget and the process's limit.

## Writes

Compactions then cost nearly as much as lookups. For 3M rows, which are 0.54 GB when first flushed:

| Levels grow by | Base level, and files that start a compaction | Written | Compaction, µs a row |
|---|---|---|---|
| 10 | as before, 4 | 6.4 GB | 15.8 |
| 10 | about twice that, 6 | 5.3 GB | 12.2 |
| 5 | about twice that, 6 | 3.8 GB | 9.4 |

Fivefold growth was kept. Part of its gain is only put off, since a quarter of the data may stay above the last level,
against a ninth; it adds 1.8 µs to a lookup. The larger base was not kept, because it would leave hot rows in more files.
Tiered compaction writes less still, but the sweeper compacts a range at a time, which there means everything.

## At full size

On 60M repetitive rows under `--memory 1GB`, at a load average of 66, the first 4.9M rows of a job in random order ran
at 123,000 a second and the first 4.1M in key order at 164,000; the process peaked at 267 MB. Neither was run to its end.

Key order was waiting for compaction in 13 of 50 samples. Every flush holds the store's own rows as well as the job's, so
emptying the first level rewrites all of the base level, one compaction at a time. With a base of 1.5 memtables in place of
4, and that compaction on four threads in place of two, it waited in 3 of 50, and went from 150,000 rows a second to
198,000 for the same processor time. That was kept. Random order then took 41 µs a row in all, against 51,
but over fewer rows and under a heavier load, so all that this shows is that it did no great harm.

## The cost to small transactions

At 15,000 orders a second for 20 s, the primary used 55.4 and 61.4 s of processor time with the old settings, and 58.5 and
60.3 s with the new, before the base level shrank. No difference can be told from that.
