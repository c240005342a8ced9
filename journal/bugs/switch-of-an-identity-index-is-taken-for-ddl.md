# Rows were lost if the index of `REPLICA IDENTITY USING INDEX` is switched off by hand between two readings

**Fixed.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of the fixes of indexes that were switched off.
- **How it showed:** One `UPDATE pg_index` switched off both of a table's unique indexes for a load, or a `GRANT` followed the
  load. The table was copied, but the copy folded 110 rows into 100. It takes a decoder that polls the catalog.
- **Cause:** `may_be_by_new_identity` in `judge/lapses.rs` excuses the edit, since changing the identity and changing it back
  leaves the same trace.
- **Fix:** [A replica counts the table](../460-rows-must-add-up.md) after each copy, and after each change of its key's index. The folded copy never shows, and the index is no key until it is rebuilt.
- **Test:** `wal::unenforced_keys::an_index_that_is_the_identity_is_switched_off_between_two_readings`.
- **Cost:** That of the count.
