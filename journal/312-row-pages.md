# Row pages beside a segment's columns

- **Topic:** The store

**The problem.** [The cache](266-a-cache-of-pages-and-rows.md) left a cold row at 90 to 370 µs: one read and one decode for each column. An index multiplies that by the rows that it finds,
and applications ask for every column.

## Options

| | Reads for a row | A scan of one column | Bytes | |
|---|--:|---|---|---|
| Groups of rows, by column within each (266's proposal) | 1 | Reads the whole file | A third more | Reasoned |
| Columns in small pages, with FSST and packed numbers | One for each column | As now | A third more | Reasoned; [173](173-the-segment-format.md) had 9 µs for six columns |
| A row file made later, for segments that are read by key | 1 | As now | Over twice, for those tables | Reasoned |
| **Row pages in the same file** | 1 | As now | Over twice | Built |

The first gives up what reports live on. The second leaves 34 waits, one after another, for a wide row on a real disk, where a standby has one. The third spares tables that only reports read, but each
new segment would be slow until its file was made, which is just after a job. It stays open if disk turns out to matter more.

The versions are written a second time, whole, as the leaves of a B-tree of 4 kB pages under LZ4, or Zstd where rows pass 1 kB. A text that is half of its rows is left out of the columns.
Each leaf has a Bloom filter in its parent, so a segment that lacks a key costs no leaf. The root's link is in the manifest, so a read by key never opens the columns' index.
FSST was not tried for whole rows: it escapes the random bytes of numbers and UUIDs to twice their size.

## Measured

`examples/row_costs.rs` and `segment_costs.rs`, one run of each, all three at once, on a machine with more work than cores, with files in memory. Microseconds of processor time for a row:

| | bigint, 6 columns | UUID, 6 | bigint, 31 | UUID, 31 |
|---|--:|--:|--:|--:|
| Cold, before | 88 | 127 | 336 | 368 |
| **Cold, 4 kB pages** | 11.4 | 10.7 | 8.7 | 8.8 |
| Cold, 2 kB pages | 12.2 | 9.8 | 8.3 | 10.8 |
| All cached, even keys, before | 31 | 22 | 58 | 48 |
| **The same, 4 kB** | 7.9 | 8.5 | 7.0 | 7.6 |
| All cached, uneven keys, before | 13 | 15 | 19 | 18 |
| **The same, 4 kB** | 5.5 | 6.5 | 5.7 | 4.3 |
| MB of files for 100 MB of rows, before | 34 | 58 | 31 | 36 |
| **The same, 4 kB** | **96** | **133** | **89** | **96** |

For invoices of 331 bytes, before and after: 87 and **187 bytes**; writing 1.89 and 1.73 µs; stepping over a row 603 and 354 ns; a number by column 1.7 and 1.6 ns; the long text by column 516 and 462 ns.
Writing narrow rows, where nothing is spared, was not timed.

**The price is disk: 2.2 to 2.9 times as much.** By arithmetic, PostgreSQL's heap and key index take about 150 bytes for the first table's row, where we take 110.

We guessed that 2 kB pages would halve a cold read. They gain nothing: a cached leaf is barely cheaper than one that is read, so the time is in misses of the processor's caches, the benchmark's own among them, and not in LZ4.

A segment of format 7 has no row pages. It is read by column, at the speed of 0.1.0, until it is folded. The cache of column pages and of whole versions is gone.
