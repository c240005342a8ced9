# A store that was moved aside was deleted with the last rows of a table that only its stream had

**Fixed.**

- **Kind:** Lost data
- **Found by:** a model-run test of the fixes. It came with [an earlier fix](store-that-was-moved-aside-stays-beside-a-set-aside-table.md).
- **How it showed:** A replica crashed just after showing a new table, and lost the file that names its store. The table was then set aside, so the base backup lacked it, and the old store was deleted. The source still had the rows.
- **Cause:** The store was judged by its flushed files alone.
- **Fix:** It is kept if its stream goes on to change any table's definition or to commit a large transaction, or if a copy's rows were late.
- **Test:** `it_is_kept_if_only_its_stream_has_that_table` in `postgres_source/kept_copies/moved_aside.rs`.
