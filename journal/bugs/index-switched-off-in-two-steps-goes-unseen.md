# An index that was made invalid first, and unready afterwards, stayed a key

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** a model-run review of the journal against the code.
- **How it showed:** One transaction cleared `indisvalid`, then `indisready`, loaded a repeated key, and set both again. Replicas folded the two rows until the next count.
- **Cause:** Those are the steps of `DROP INDEX CONCURRENTLY`, and so were let pass.
- **Fix:** That command takes them in two transactions. An index has now lapsed if it goes unready in a transaction before which it was valid. With a polled catalog, later DDL can still hide the edit, and only the count tells.
- **Test:** `an_index_is_made_invalid_first_and_unready_afterwards` in `postgres_source/wal/unenforced_keys.rs`.
- **Cost:** None.
