# A cache of pages and rows, and what Parquet still costs

- **Topic:** The store

**The problem.** A row from a segment cost 90 to 120 µs, however often it was asked for: one read, one checksum and one whole
decode for each column. The aim was 10 µs. The format was to stay as it is ([173](173-the-segment-format.md)).

**How it was measured.** `examples/row_costs.rs` writes eight segments of about 12 MB of rows each, reads by key through a new cursor,
and compares every answer. A narrow row has 6 columns and 110 bytes, and a wide one 31 and 560. With uneven keys the k-th row is wanted in
proportion to 1/k, and the much wanted rows are scattered. The files are in memory. The machine had three to seven runnable threads for each
core, so even processor times differ by half between runs, and every miss of the processor's caches is dear. Trust the instruction counts.

## Each change by itself

Thousands of instructions for a row, outside the kernel, by Callgrind, on a smaller table of six segments of 1 MB. Callgrind counts
`memset` by the byte, which is about a fifth of the first narrow figure.

| | bigint, narrow | UUID, narrow | bigint, wide | UUID, wide |
|---|--:|--:|--:|--:|
| A cursor that shares nothing, as before | 642 | 913 | 2,330 | 2,550 |
| 1. Numbers by miniblock, and the cost of filling the cache: cold | 564 | 844 | 2,053 | 2,246 |
| 2. Pages cached: hot, uneven keys | 12.4 | 12.4 | 40.5 | 40.7 |
| 3. Versions cached too: hot, uneven keys | 6.3 | 6.4 | 11.1 | 9.8 |

The cold cache was 200 kB, so a few pages were hits, and 8 to 12% is the most that the first change gains. In time it gains nothing that
could be told from the noise.

Processor time in µs, as the range of two runs. The line for pages alone is from one.

| | bigint, narrow | UUID, narrow | bigint, wide | UUID, wide |
|---|--:|--:|--:|--:|
| Sharing nothing | 63 to 93 | 84 to 110 | 252 to 253 | 274 to 304 |
| Cold: 1 MB of cache, even keys | 63 to 82 | 103 to 131 | 249 to 257 | 255 to 266 |
| 32 MB, about a quarter of the pages: even | 55 to 62 | 93 to 95 | 179 to 195 | 198 to 241 |
| The same, uneven | 41 | 46 to 63 | 121 to 158 | 135 to 138 |
| All pages fit: even | 17 to 21 | 14 to 25 | 22 to 24 | 25 to 38 |
| All pages fit: uneven, pages alone | 11 | 16 | 43 | 29 |
| All pages fit: uneven | 11 | 7 to 11 | 10 to 11 | 10 to 14 |

So a hot row is at about 10 µs, and a cold one is where it was. With UUID keys and narrow rows a cold one was a fifth slower in both runs,
though it takes fewer instructions. The likely cause is that each page now goes into new memory that is freed only much later.

1. **Numbers by miniblock.** A number is the sum of the differences before it, so it cannot be fetched alone. A cold read adds up the page as far as
   its row, half of it on average, and leaps over miniblocks of even steps. The page is cached packed. When it is wanted again, the start of each of
   its 16 miniblocks is noted, and from then on a read unpacks 64 numbers. Decoded, a page would take 8 kB even for a column of three statuses.
2. **Pages.** Strings are cached decompressed. We guessed that this would reach the aim. It did not for wide rows: each column costs a chain of some
   six dependent loads, through the cache's table, its entry, the page and the miniblock, and most of them miss the processor's caches.
3. **Versions.** The version that a seek lands on is cached whole, by its number. It costs two looks, one for the page of keys, whatever its width.
   We also guessed that it would help much where the cache is small. The times at 32 MB do not show that: half of the reads under 1/k go to rows that are seldom
   wanted, and each of those costs a cold read.

## The cache

`quick_cache` takes the place of our own list of open files too. Indexes and parts have one budget, the eighth of the store's memory that indexes had
alone. They are two caches, so that a flood of pages cannot close files, nor a scan's indexes take more than three quarters. An open file weighs at least
a 2,048th of its cache, which keeps the old bound on their number.

- Scans by column, folds and bulk cursors never look into it. Any other cursor stops doing so 256 moves after a seek.
- Keys hold a number that the cache gives to each segment, and never gives again. The segments' ids would not do for the simulator: they are counted
  across the process, so hashes, and with them evictions, would depend on the seeds that ran before.
- Only what has passed its checksum goes in. `verify` reads the file afresh.
- The library's tables never shrink, and with small rows they are a quarter of the whole, so they are taken off the budget. Its `set_capacity` rounds the
  hot share down each time, which would wear it away, so capacities are multiples of which that share is exact.

## The roofline, and whether Parquet is the limit

Hot, a read needs two binary searches of 7 and 10 steps, two looks into a hash table and a copy: some 25 dependent loads, or 2.5 µs if every one goes
to memory at 100 ns. Its 6,000 instructions are about another microsecond. What is left was not measured on a quiet machine.

Cold, one read of 4 kB from the kernel's cache and its checksum would be about 2 µs. We are at 30 to 130 times that, and **there the format is the limit**:

- Zstd is half of a narrow row's instructions. To get 60 bytes it decompresses 24 kB, and a page is one block, which cannot be decoded in part. The keys' LZ4 is a
  tenth. Numbers are under a tenth.
- Each column is a read of its own: 9 for a narrow row and 34 for a wide one. On a real disk those are as many waits, one after another.
- Cached pages are three to four times the size of the files, so the cache holds little of a large table.

The next format should keep groups of some 64 kB of rows together, by column within the group, so that a row is one read. Numbers would be packed against
their block's least, and strings compressed one by one with FSST, so that any value can be fetched in place, and the cache would hold bytes as the file has them.
Journal 173 measured 9 µs for a format with FSST, at a third more bytes. The price to measure is a scan of one column of many, which would read in small pieces. A UUID key
is also stored twice today, as the key and as a column.

**A filter of keys** is not built. A segment that lacks the key costs a page of keys and three of heads, and a load in random order leaves some 70 overlapping until it is folded.
A blocked Bloom filter of 10 bits a key would answer with one load and be wrong once in a hundred, for 160 kB in a segment of 131,072 rows. That is several times its index, so it
should be cached in parts as pages are. It can lie in a file beside the segment, with no change of format.

**Not measured.** Many threads on one hot page, where they share a lock's cache line and a count of references. Files on a real disk. Whole queries.
