# A table that was made in single-user mode never changed

**Fixed.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of the promises.
- **How it showed:** A table from `postgres --single`, just after `initdb`, was copied, and no later change of it arrived.
- **Cause:** Its file has a number below 16384, and all such files were taken for catalogs.
- **Fix:** Such a file counts if a followed table has it. Its migrations, and other such objects, were
  [mended later](column-added-to-a-single-user-table-never-arrives.md).
- **Test:** `wal::loads::a_table_that_was_made_in_single_user_mode_is_followed`.
- **Cost:** One look-up for each change of a catalog.
