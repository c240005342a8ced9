# With `pgoutput`, a table is set aside if its key's composite type has ever lost a field

**Open.**

- **Kind:** Clients and tools
- **Workaround:** Give the table `REPLICA IDENTITY FULL`.
- **Found by:** an independent model-run test of the fixes of unenforced keys and `pg_surgery`.
- **How it showed:** The field was dropped before the table was made, and `REINDEX` did not help.
- **Cause:** This is new with the fix of `key-whose-type-loses-a-field-loses-rows`, which does not ask when the field was
  dropped.
- **What a fix needs:** A proof that the index was built after the drop. A rename also writes its row of `pg_class`, so that
  row's writer is none.
- **Test:** `wal::unenforced_keys::the_type_of_a_key_has_lost_a_field_before_its_table_was_made`. It is an expected failure.
- **Cost:** The table needs `REPLICA IDENTITY FULL` or another key. No answer is wrong.
