# `ANALYZE` or `ALTER INDEX` before `REINDEX CONCURRENTLY` cost a copy while the catalog was polled

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** an independent model-run test of the fixes of indexes that were switched off.
- **How it showed:** While the decoder was down, a table had `VACUUM ANALYZE` and then `REINDEX CONCURRENTLY`. It was copied.
- **Cause:** This was new with the partial fix of `index-switched-off-and-replaced-unseen-loses-rows`. Any commit that named
  the former index without its table was taken for an edit of `pg_index`, but a write of the index's row in `pg_class` does that too.
- **Fix:** The commit must also invalidate a cached row of `pg_index` (`Ending::may_have_written_pg_index`).
- **Test:** `wal::unenforced_keys::upkeep_before_an_index_is_replaced_costs_no_copy`.
  `an_index_is_switched_off_and_then_replaced_between_two_readings` guards the other side.
- **Cost:** One more pass over a commit's invalidations. The number of that cache must be checked for each new major version.
