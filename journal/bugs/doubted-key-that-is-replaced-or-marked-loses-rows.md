# With `pgoutput`, rows were lost if a doubted key was switched off and then replaced or marked

**Fixed.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of the fixes of indexes that were switched off.
- **How it showed:** A key was in doubt after `CLUSTER ON` and `SET WITHOUT CLUSTER`. Between two later readings its index was
  switched off for a load, and then replaced by `REINDEX CONCURRENTLY` or marked by `CLUSTER ON`. The source had 110 rows, and
  the replica 100.
- **Cause:** This was new with the fix of `plain-ddl-is-taken-for-a-switched-off-index`, before which such a table was set
  aside. Another index, or other flags, passed for a sound reason why the key's row in `pg_index` had changed.
- **Fix:** Any change to that row of a doubted key has the table copied (`TableSchema::key_may_lapse_until`). For a key that
  is not in doubt, [the same steps](index-switched-off-and-replaced-unseen-loses-rows.md) still lose rows.
- **Test:** `wal::unenforced_keys::a_doubted_key_is_switched_off_and_then_replaced_or_marked`.
- **Cost:** `REINDEX CONCURRENTLY` or `CLUSTER ON` of a doubted key costs one copy. A plain `REINDEX` costs none.
