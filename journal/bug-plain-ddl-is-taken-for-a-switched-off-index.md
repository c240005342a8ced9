# With `pgoutput`, `CLUSTER ON` or a replica identity that is set and quickly unset has a sound table set aside until `REINDEX`

**Open.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of the fixes of unenforced keys and `pg_surgery`.
- **How it showed:** After `CLUSTER t USING t_pkey` and `ALTER TABLE t SET WITHOUT CLUSTER`, queries of the table were
  refused.
- **Cause:** This is new with the fix of `index-switched-off-between-readings-loses-rows`. Between two readings, such DDL
  leaves the same trace as switching the index off and on. With the physical WAL the table is copied, and its rows are known
  by their places.
- **What a fix needs:** The source would have to check such an index against its table. The fix was not undone, since it
  turns a silent loss of rows into a refusal that names its remedy.
- **Test:** `wal::unenforced_keys::a_table_is_marked_for_clustering_and_unmarked_between_two_readings`. It is an expected
  failure.
- **Cost:** The table is refused until `REINDEX`. No answer is wrong.
