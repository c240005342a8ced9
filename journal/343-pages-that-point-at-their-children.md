# Pages that point at their children

- **Topic:** Indexes

**The problem.** A count of 200 cached rows spent 22% of its time in the cache's hash tables, and a tenth more searching inner pages, whose links were decoded at each step. A read by key that missed the cache
allocated, cleared and evicted 4 kB of cold memory. By estimate a cached row cost about 30 misses of the processor's caches, where the data itself needs about 10.

## Options

| | |
|---|---|
| One flat directory for each segment | Reasoned. It is 400 kB, which a store that is far larger than its cache would read for each row |
| Weak pointers from parent to child, beside the hash table | Reasoned. The cache would not hear of hits |
| **A slot for each child in its parent, and a clock** | Built, for row pages, index blocks and filters |

A full cache takes a leaf only at its second miss, within as many others as a quarter of its pages. Any other leaf is decompressed into one of the thread's own buffers.
Cached pages also get four-byte abbreviations of their keys.

A read by key now goes straight to the row pages, and not through the merging cursor. Proving that RocksDB has nothing newer took two of its cursors in a table with no index.
Such a table gets an index with no entries, and so filters of its keys, while it has about 1,000 reads by key a second. Its writers then pay for a log, which was not timed. The reads are sampled by key, so a few hot keys may count for far more or less.

## What each gains

Thousands of prepared queries a second on four cores, with 10 million orders. A trial build switched one thing off and on, three times each for 0.8 s. The host was noisy.

| Change | Query | With | Without |
|---|---|---|---|
| Admission at the second miss | The latest 20 | 26, 26, 24 | 18, 22, 16 |
| | By UUID | 67, 55, 65 | 48, 52, 79 |
| Filters for a table with no index | Ten keys | 55, 68, 49 | 25, 25, 19 |
| Abbreviated keys | Ten keys | 57, 66, 47 | 64, 48, 61 |

**The abbreviations show no gain there.** That table is small enough for the processor's cache, so it was a poor trial. The slots and the direct read could not be switched, and were not timed alone.
