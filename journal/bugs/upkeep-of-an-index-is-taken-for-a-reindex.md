# Rows were lost if an index that was switched off by hand is renamed, moved or given an owner before the next reading

**Fixed.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of the fixes of indexes that were switched off.
- **How it showed:** Between two readings, an index was switched off for a load that repeated keys, and switched on. Then came
  `ALTER TABLE OWNER TO`, `ALTER INDEX RENAME` or `SET TABLESPACE`. The table was copied, but the copy folded 110 rows into 100.
  A lapse that is already known is forgotten likewise: after `VACUUM FULL` and then `ALTER INDEX SET (fillfactor)` between two
  readings, or after `SET TABLESPACE` there and back in one transaction. The last needs no polling.
- **Cause:** `judge/lapses.rs` dates an index's file by its row in `pg_class`, and takes a newer row, or a new file in the same
  tablespace, for a `REINDEX`.
- **Fix:** [A replica counts the table](../460-rows-must-add-up.md) after each copy, and after each change of its key's index. The folded copy never shows, and the index is no key until it is rebuilt.
- **Test:** `wal::unenforced_keys::a_change_to_the_index_itself_follows_a_switch_between_two_readings`.
- **Cost:** That of the count.
