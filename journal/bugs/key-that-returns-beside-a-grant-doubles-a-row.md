# A key that returned beside a `GRANT` left a row doubled

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** a model-run reading of the code against PostgreSQL's, shown with the physical WAL.
- **How it showed:** An open transaction had changed a key while its index was invalid. Another marked the index valid by hand, and ran `GRANT`. The replica kept the old row beside the new one.
- **Cause:** Any write of the table's row of `pg_class` was taken for a lock against writers, so the copy did not wait for them.
- **Fix:** That guess is gone. Only a transaction that has given the key's index its file spares the wait. `ALTER INDEX … SET TABLESPACE` was suspected too, but does wait for writers. The guard's test had made the index invalid while it was followed, so its key never returned.
- **Test:** `an_update_from_before_a_key_was_valid_again_is_left_to_the_copy` in `postgres_source/wal/open_writers.rs`.
- **Cost:** After `REPLICA IDENTITY USING INDEX` has given a table another key, its copy waits for the transactions that are writing it.
