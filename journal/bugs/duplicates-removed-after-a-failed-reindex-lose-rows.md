# Rows were lost if repeated keys were deleted after their index was switched on again

**Fixed.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of the fixes of the physical WAL.
- **How it showed:** `indisready` was cleared, a load repeated 100 keys, and the flag was set again. `REINDEX` failed, and
  the older rows were deleted. The replica had 1,900 rows of 2,000.
- **Cause:** The key was trusted once the flag was back. The copy that followed folded equal keys, and each delete then took
  the only row.
- **Fix:** An index is a key only if it has been enforced ever since its file was built. A schema remembers the files of the
  unique indexes that were seen switched off (`judge/lapses.rs`). Until one is rebuilt, rows are known by their places, or
  with `pgoutput` the table is set aside. Having each copy look for repeated keys was rejected: that takes memory or disk
  for every key of a huge table, and an index that lacks the loaded rows lets their keys in again after the copy.
- **Test:** `wal::unenforced_keys::repeated_keys_are_deleted_only_once_the_index_is_on_again` and
  `with_pgoutput_a_table_is_set_aside_until_its_index_is_rebuilt`.
- **Cost:** A copy when the index is switched off, and one when it is rebuilt. Stored schemas gain a field, so the first
  session after an upgrade takes each table with a key for altered until it has caught up. That costs no copy.
