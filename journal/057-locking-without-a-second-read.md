# Locking without a second read

- **Topic:** The primary

## The problem

On a quiet 32-core machine a job of 3M rows ran at 139,000 rows a second in key order, and in random order did
not finish in 150 s. One thread did all the work. In random order its profile was nearly all RocksDB seeks:
decompression, index searches and filters. Every row was read twice, once in the statement's view and once under
its lock, to see who holds it and whether it has changed. The second read almost never finds anything.

## Options

| Option | Why, or why not |
|---|---|
| Lock first, and read once | The read must then be on the session's thread, or hold locks while others read. It also locks rows that do not qualify. |
| Keep every recent write in the overlay until no view is older | Exact, but an hour-old view makes it unbounded. |
| One "last written" position for each table | A job on a table that also takes small writes would gain nothing. |
| **Footprints** | Bounded, and wrong only in the safe direction. |

Only the last was built. A small commit stamps a slot chosen by the row's hash. A large transaction keeps, for each
table, the first and last key that it has staged; when it ends, its position stands in for those. A locker that gets a
free overlay entry, and finds no footprint newer than its view, takes the row as the view showed it. Locking then
touches no file, and reading no lock, which is what lets reading move to other threads ([58](058-borrowed-threads.md)).

## What nearly went wrong

A transaction's own staged versions cannot simply be ignored. A row that it inserted and then updated must stay an
insert, or a waiter takes it for the row that was there before. But heeding all of its own versions would give a job
in random order a footprint as wide as its table. So it heeds only its own inserts and deletes. The price is that a
lock may now lie above the same transaction's write, and whoever asks if a holder has written must look beneath it.

With the check of large transactions switched off, 8 of the primary's 47 tests fail.

## What is still slow

Two open jobs whose keys interleave in one table cover each other, and read twice as before. So does the rest of any
statement during which a large transaction ends.
