# After many concurrent jobs, plain reports take a replica over its budget

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** 300 jobs with random keys committed. Six plain aggregates then took a replica from 100 MB to about
  1 GB, of 768 MB.
- **Cause:** Depth is bounded for each open transaction, but not across them. A scan opens every segment in each of its
  partitions, and no pool is charged.
- **Fix:** Each reader keeps the pages of two segments. For more, all readers share an allowance of an eighth of the store's
  memory, and are charged by each segment's largest pages. Nobody waits for it. A cursor that is refused reads the other
  segments in excerpts, of 2 MB in all, and a scan by column reads that stretch through such a cursor. The vacuum does the
  same within its own share, and merges fewer segments at a time if their cursors are heavy.
- **Test:** `reports_fit_a_replica_after_many_jobs_with_random_keys` in `tools/e2e/tests/e2e/follower_memory.rs`. The
  store's model also runs with no memory to spare, and its `memory.rs` reads 30 layers in every way.
- **Peak:** 271 MiB after 75 jobs, and 274 after 300, of 768 MB.
- **Cost:** Until the vacuum has merged them, reports on that many segments are slower, since each page is decoded again for
  every few rows. At worst, with 300 columns under the least budget, a count of 150,000 rows took 46 s on a very busy
  machine. By default RocksDB has 19 MB less. Each overlapping segment still takes a few hundred bytes of a cursor.
