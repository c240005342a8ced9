# Rows were lost if `VACUUM FULL`, `CLUSTER` or a move gave a new file to an index that had been switched off by hand

**Fixed.**

- **Kind:** Lost data
- **Found by:** reading PostgreSQL's `reindex_index` beside the fix of `reload-with-its-index-switched-off-loses-rows`.
- **How it showed:** A key was repeated while its index was off, and the replica rightly had both rows. After `ALTER INDEX …
  SET TABLESPACE` or `VACUUM FULL` it had one.
- **Cause:** An index was trusted again once it had another file. But those rewrites build it without checking that it is
  unique, and a move only copies it.
- **Fix:** A schema remembers the lapsed indexes themselves. A new file clears one only if it is in the same tablespace, and
  was not built by a rewrite of the table. Nor does a rewrite excuse an edit between two readings.
- **Test:** `wal::unenforced_keys::a_new_file_that_no_check_has_built_leaves_an_index_unsound` and
  `nor_does_a_rewrite_between_the_same_two_readings_hide_a_switch`.
- **Cost:** Stored schemas gain a field. `TRUNCATE` no longer clears such an index, and a `REINDEX` that moves it, or shares
  its transaction with a rewrite, may have to be run once more.
