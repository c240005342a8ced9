# A row that grows a column at a time takes a replica far beyond its memory

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** A row grew to 450 MB and was not set aside. `SELECT id` took a replica to 1.4 GB of its 768 MB.
- **Cause:** `translate/codec.rs` measures only the values that one update sends.
- **Fix:** The decoder cannot know the size, so the replica measures a row of several long values before it copies them. Beyond 16 MB its
  reader gets `53200`. Other keys can be read, the stream goes on, and the row shows again once it is shortened. If its key
  changes, the vacuum carries the values over one by one. A row that turns out to be wide is noted as such, so that later
  readers wait for memory, even if each of its versions is ordinary.
- **Test:** `a_replica_fits_beside_a_row_that_grows_a_column_at_a_time` in
  `tools/e2e/tests/e2e/postgres_source/budgets.rs`. In the store's `memory.rs` such a row is moved and shortened.
  The first form of the fix copied values until it reached the limit, and the former test once passed its budget by 3%.
- **Peak:** 216 MiB for a row of 450 MB, and 288 for one of 1,800 MB, of 768 MB. The query added nothing to either.
- **Cost:** A row of several long values is walked twice. A row a little over 16 MB, which used to be read, is refused, and so is any scan that meets it. Its table is not
  set aside, so `freshet status` does not name it. A dropped column's value counts until the row is next updated.
  [Its first readers](first-readers-of-a-grown-row.md) and [`verify`](verify-stops-at-a-grown-row.md) needed fixes of their own.
