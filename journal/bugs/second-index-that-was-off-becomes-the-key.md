# Rows were lost if a unique index that one transaction had switched off by hand later became the key

**Fixed.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of the fixes of unenforced keys and `pg_surgery`.
- **How it showed:** Under `REPLICA IDENTITY FULL`, one transaction switched a second index off, repeated its values and
  switched it on. After the primary key was dropped, the copy folded those rows.
- **Cause:** A schema remembered the catalog row of its key alone.
- **Fix:** It remembers those of all the indexes that could become its key. Keeping them only in the judge's memory would
  have missed an edit while the decoder was down.
- **Test:** `wal::unenforced_keys::another_index_becomes_the_key_after_it_was_switched_off` and
  `another_index_becomes_the_identity_after_it_was_switched_off_unseen`.
- **Cost:** Stored schemas gain a field. Making or dropping a unique index now changes its table's schema, so a decoder that
  polls takes the table for altered until the next reading. That costs no copy.
