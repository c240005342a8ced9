# An outdated store was removed although its successor lacked a table

**Fixed.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of kept copies.
- **How it showed:** A table was set aside while a replica was down and fell behind `--retain`. It took a base backup and removed its old store. After a restore of the source, it had no copy of the rows that it had shown.
- **Cause:** A successor that answered and was vouched for was taken to have every table.
- **Fix:** If the successor has a table that does not stream, the old store is opened and compared with it. It is then held for the tables that only it can read, as if the replica had seen them halt.
- **Test:** `an_outdated_store_is_held_for_a_table_that_the_next_has_set_aside` in `postgres_source/kept_copies/last_copies.rs`.
- **Cost:** One scan of the catalog after such a base backup, and the old store's room until those tables are back or the copy is narrowed to them.
