# A table that is renamed while it is set aside or awaits its copy is in no kept copy

**Fixed.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of the fixes.
- **How it showed:** A migration gave a table its first key and a new name, and the source was restored before the copy began. No kept copy had the 1,000 rows that the replica had shown.
- **Cause:** [The last snapshot of such a table](kept-copy-refuses-a-table-that-was-being-copied.md) is held by name. A name that is gone passes for a dropped table, and one that a new table has taken for a table that is back.
- **Fix:** Such a table is also known by its oid on the source, which the stream already tells for each table id. Its snapshot is held while the table with that oid cannot be read, or the one with its old name: a migration may move the rows to a new table of that name. Holding every snapshot while any table is away was rejected, since it would hold them for good beside one that stays set aside.
- **Test:** `a_table_that_is_renamed_while_it_is_set_aside_can_be_salvaged`, `so_can_one_that_is_renamed_as_it_halts_and_whose_name_a_new_table_takes` and `the_copy_of_a_renamed_table_goes_once_that_is_back_or_dropped`, in `postgres_source/kept_copies/set_aside_tables.rs`.
- **Cost:** The applier scans the oids of all tables when a table that does not stream gets a name, as a new one does with `pgoutput`. A copy's `contents` file has one more field.
