# A primary goes far over `--memory` with a few ordinary sessions

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** Four UPDATEs with `IN` of a million ids took a primary to over 500 MB of 256. Large upserts, locks
  on long keys, millions of savepoints and rows of 15 MB passed it too.
- **Cause:** No budget counted a subquery's set, the keys made from it, an upsert's written keys, a lock's key, or savepoints. With long keys
  a compaction built an index of 100 MB for a file of 8 MB. Of a huge row, the allocator kept freed copies for half a second, and a compaction
  held one for each of its files.
- **Fix:**
  - Sets, keys, sorts for `FOR UPDATE`, rows that a portal holds back, and savepoints are [tallied](../../crates/context/src/memory/tally.rs) in the reports' memory.
    One statement at a time waits for more; others drop what they have, and begin again. A list of keys that does not fit becomes the range that it spans.
  - An upsert asks its transaction whether it has written a key, so it remembers none, and takes any number of rows in any order.
  - A lock weighs its key. A file's index counts towards its size, and no part of it is pinned below the first level.
  - A voter frees blocks of 5 MB at once ([now of 2 MB](freed-wide-rows-stay-in-every-arena.md)). After a value that outweighs a memtable, bulk writers wait up to 5 s for flushes and compactions, and a follower stages one such run at a time.
- **Test:** `writes_with_large_subqueries_fit_a_primary` in `tools/e2e/tests/e2e/statement_memory.rs`, and those in `session_memory.rs` beside it. All failed without the fix.
- **Cost:** With 256MB, sets of over about 720,000 integers get `53200`, and so do savepoints beyond 36 MB. An upsert out of key order looks each conflicting row up once more.
  Rows of over 5 MB are written more slowly, since their pages are fetched anew each time: of 7 MB, two or three times. Where the store is small they also wait for it, on replicas too.
  Each read of a file looks its top index up in the cache; that was not measured.
  Where a list of keys becomes a range, the other conditions are asked of rows that the list leaves out, and can fail there.
  One more dependency, `tikv-jemalloc-ctl`.

Peaks in MiB with `--memory 256MB`, which is 244 MiB:

| | Before, at the first size | At that size | At four times that |
|---|--:|--:|--:|
| 4 UPDATEs with a million ids, which are now refused | 479 | 152 | 173 |
| 10 upserts of 125,000 rows | 306 at 500,000 | 110 | 117 |
| 16 sessions that lock 4,000 keys of 2 kB | 378 | 134 | 165 |
| 750,000 savepoints | 410 at 3 million | 77 | 78 |
| 8 sessions that insert rows of 15 MB | 347 | 207 | 214 |
| 8 sessions that insert rows of 7 MB | | 157 | 159 |
