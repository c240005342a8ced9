# A kept copy refused a table that the source had been altering

**Fixed.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of copies.
- **How it showed:** The replica gave 1,001 payments until the loss. The only kept copy said `55006`.
- **Cause:** Readers were held before a migration, but the copy was served from the store's end, where the table was in transition for ever.
- **Fix:** A copy records the commit at which it is to be read, and `Store::open_at` pins that before anything is collected. If readers could read a table that the store's end refuses, both are kept, since the end has later commits of the other tables. One view that mixed the two was rejected: it would be no state that the source ever had. Readers' place is not stored, so a replica that restarts within such a stretch keeps only the end.
- **Test:** `a_table_that_was_being_altered_is_kept_as_readers_last_saw_it` in `postgres_source/kept_copies/last_copies.rs`.
- **Cost:** A second set of hard links in that case.
