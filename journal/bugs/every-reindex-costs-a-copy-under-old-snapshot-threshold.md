# Up to PostgreSQL 16, each `REINDEX` costs a copy if `old_snapshot_threshold` is set

**Open.**

- **Kind:** Memory and delay
- **Found by:** an independent model-run test of the fixes of unenforced keys and `pg_surgery`.
- **How it showed:** A plain `REINDEX TABLE` had its table copied.
- **Cause:** This is new with the fix of `index-switched-off-between-readings-loses-rows`. Under that setting,
  `reindex_index` writes the row of `pg_index` with the same flags, which is taken for an edit by hand.
- **What a fix needs:** Such a write must count as explained if the index has `indcheckxmin`, and was rebuilt by the same
  transaction. This has not been tried.
- **Test:** `wal::unenforced_keys::an_index_is_rebuilt_under_old_snapshot_threshold`. It is an expected failure.
- **Cost:** One copy each time. No answer is wrong.
