# A kept copy could not read a table that was awaiting its copy when the source was lost

**Fixed.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of the promises.
- **How it showed:** A replica had shown 1,000 orders that the backup lacked. A migration cost the table a copy, and the source was restored meanwhile. The only kept copy gave `55006` for it.
- **Cause:** The stream drops a table's rows before the new ones have come.
- **Fix:** When readers lose a table, the replica holds their last snapshot. After a second that goes to `outdated/`, where it stays until the table is back, and moves to `kept/` at a loss. A checkpoint at once was rejected, since it would delay commits at each such migration. So was comparing whole catalogs: the store names the definitions that do not stream as it writes them.
- **Test:** `a_table_that_awaited_its_copy_is_kept_as_readers_last_saw_it` in `postgres_source/kept_copies/last_copies.rs`.
- **Cost:** While a table is copied or set aside, its checkpoint can come to take as much room as the store. It goes if the disk is full and the source is vouched for. A replica whose store is flushed within that first second, and that then crashes within it, holds none.
