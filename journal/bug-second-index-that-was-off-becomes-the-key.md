# Rows are lost if a unique index that one transaction had switched off by hand later becomes the key

**Open.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of the fixes of unenforced keys and `pg_surgery`.
- **How it showed:** Under `REPLICA IDENTITY FULL`, one transaction switched a second index off, repeated its values and
  switched it on. After the primary key was dropped, the copy folded those rows.
- **Cause:** A schema remembers the catalog row of its key alone.
- **What a fix needs:** It must remember those of all unique indexes. This has not been tried.
- **Test:** `wal::unenforced_keys::another_index_becomes_the_key_after_it_was_switched_off`. It is an expected failure.
- **Cost:** The rows are missing until the table has a sound key and is copied.
