# One statement on several cores

- **Topic:** The primary

With the second read gone ([57](057-locking-without-a-second-read.md)), a row in random order still costs a cold
lookup, over 20 µs, and a few µs of everything else. The lookup's profile is flat: decompression is a tenth of it and
nothing else is half that. No tuning makes one thread do 200,000 of them a second.

So a statement borrows idle threads for the two steps that need no lock: looking up a list of keys, and building new
rows. Locking and writing stay on the session's thread, in order, so waits, deadlocks and savepoints are untouched.
Threads claim one row at a time and finish what they claim. That makes the first error the earliest row's, and lets
them stop as soon as a batch's bytes are spent, however large the new rows are. An update that changes keys is not shared.

## Numbers

All were taken on a 32-core machine at a load average of 60 to 130, where this process got four to eight cores. So
**rates are lower bounds and vary twofold**; processor time is inflated too, but comparable. Rows are 330 bytes, the table
has 10M, and `--memory 300MB` gives about the cache per row of 60M rows in 1 GB.

| Job | Rows/s, lowest and highest seen | Session's thread, µs a row | Helpers, µs a row |
|---|---|---|---|
| Before, random order (3M rows, 1 GB) | about 27,000 | not measured; all of the work | |
| Before, key order (the same) | about 150,000 | the same | |
| Random order, lists of 2,000 | 55,000 to 150,000 | 4.6 to 6.7, with its share of lookups | 22 to 35 |
| Key order, ranges of 12,000 | 236,000 to 351,000 | 2.3 to 3.0 | 3.4 to 3.7 |

A long list of numbers now goes around the parser, which tried to read each as a type name first. That was not measured alone.

## What failed

- The first version woke a helper for every 128 rows to be built. In key order the helpers then used 9 s of a 20 s run,
  and it was no faster than one thread. It is now one for 200 rows, or 48 keys.
- Batches were first made wide whenever helpers were idle. But helpers are idle between steps, so 300 jobs at once
  could all take wide batches, and one such run peaked at 1,050 MB under `--memory 1GB`. Now four statements at most do.
  Most of that memory is not batches, though: 300 lists of 2,000 keys peaked at 933 MB before any of this work.
  Statements' tokens and trees are in no budget.

Lookups do not yet overlap with the locking and writing of the batch before. That came with [91](091-working-ahead.md).
