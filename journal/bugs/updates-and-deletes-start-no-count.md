# A table was counted only after an insert

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** a model-run reading of the code.
- **How it showed:** A row that an update had wrongly added stayed for as long as nothing was inserted.
- **Cause:** Writes are blind, so an update of a key that a replica lacks adds a row, and a delete of one removes none. Only an insert marked a table for the next count.
- **Fix:** Any write does, a job's too.
- **Test:** `any_write_has_a_table_counted_again` in `store/tests/store/balances.rs`.
- **Cost:** A search of a map for each run of updates in a small commit. Tables that are only updated now share the counts' 2% of a core.
