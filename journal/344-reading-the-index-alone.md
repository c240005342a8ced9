# Reading the index alone

- **Topic:** Indexes

**The problem.** A count by an index ran at 0.07 of a standby's rate. An entry names a version by its number, and only its key could say that nothing had replaced it. So each entry cost a row's page and every sheet's filter: 3 µs, against PostgreSQL's 0.15.

## Options

| | |
|---|---|
| Keys, or their hashes, in the entries | Reasoned. Runs grow by half or more, and each entry still asks every filter |
| Remembering the hash of each version that was fetched | Reasoned. It helps only a query that is repeated |
| **A visibility map:** each key in RocksDB dirties the leaves that may hold it | Built |

Finding that leaf reads only inner pages, and a leaf's filter spares most inserts. The indexer feeds the map, and a probe takes the log's last few keys itself, so writers do nothing. A map is made once probes have lost as much without it as it costs,
and goes after an idle minute. Newer segments are not in it: whatever lies within their range of keys is fetched.

Values are rebuilt from an entry only for types whose equal values are the same, and from a predicate such as `state = 'open'`.

**That was not enough.** We guessed that the fetch was all. The count rose only to 0.28, since merging an entry, rebuilding its row and asking the conditions still took 0.6 µs.
So where the range alone decides the conditions, a `count(*)` now reads only the numbers, run by run.

## What each gains

Measured as in [343](343-pages-that-point-at-their-children.md), in thousands a second.

| | Query | With | Without |
|---|---|---|---|
| The map alone | A count of about 1,000 | 5.1, 4.6, 6.0 | 2.2, 2.5, 2.8 |
| Counting numbers, given the map | The same | 22, 31, 37 | 5.1, 4.6, 6.0 |
| The map, for rows that are fetched anyway | A page of 50 by time | 19, 20, 25 | 18, 20, 15 |
| Not trying the memtables alone first | A tenant's month | 6.8, 5.2, 6.6 | 5.5, 5.5, 5.3 |

The last trial never tried them. What was kept tries them until the probe has needed a file, and was not timed.

**A cliff was found on the way.** After a fold, a merged run holds a whole segment's dead entries in a row, and a page by time stepped over all of them to find that run's next candidate. That took 763 µs where 275 was usual, on a crowded machine.
A stream now pauses after eight, until the merge has come as far. The mend was not timed alone.

## What is left

- A job with scattered keys turns the map off for its table until the fold, even while it is open.
- A table of more than about twelve times the store's memory gets no map, since each write would read a page from disk.
- Collated text, numerics, floats and `INCLUDE` columns are not rebuilt, so a count by a collated column fetches its rows.
