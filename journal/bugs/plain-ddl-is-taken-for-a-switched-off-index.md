# With `pgoutput`, `CLUSTER ON` or a replica identity that was set and quickly unset had a sound table set aside until `REINDEX`

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of the fixes of unenforced keys and `pg_surgery`.
- **How it showed:** After `CLUSTER t USING t_pkey` and `ALTER TABLE t SET WITHOUT CLUSTER`, queries of the table were
  refused.
- **Cause:** This was new with the fix of `index-switched-off-between-readings-loses-rows`. Between two readings, such DDL
  leaves the same trace as switching the index off and on.
- **Fix:** Such an index stays the key, but a doubted one. The table is copied under one snapshot, and the source looks up
  each row in that index (`copy/doubted_key.rs`). Only if a row is not found, or not alone, is the table set aside.
- **What failed:** To check only that no key is repeated: an index that lacks a row lets its key in again. To trust the
  planner's choice: another index on the same column finds the row too, so the count of the key's scans must rise for each
  row. Ranges will not do, since the stream could delete one of two rows that no range has seen together.
- **What stays refused:** A key whose lookup might run a user's code or scan the table, or that the planner passes over for
  another index. That is [an open bug](plain-ddl-sets-aside-a-table-whose-key-cannot-be-probed.md).
- **Test:** `wal::unenforced_keys::a_table_is_marked_for_clustering_and_unmarked_between_two_readings` and
  `a_sound_key_outlasts_ddl_that_looks_like_a_switch`. `with_pgoutput_an_index_that_lacks_a_row_is_no_key_although_none_is_repeated`
  guards the other side.
- **Cost:** One copy. Until the next `REINDEX`, each copy of that table takes one snapshot, and one lookup for each row.
