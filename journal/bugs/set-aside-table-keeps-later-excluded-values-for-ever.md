# While a table is set aside, a replica's disk keeps values that are excluded later

**Fixed.**

- **Kind:** Security
- **Found by:** an independent model-run test of the fixes.
- **How it showed:** After `--exclude-columns users.password`, `--salvage` still read the passwords from a copy in `outdated/`. Queries of the replica itself do not get them.
- **Cause:** It is a cost of [keeping the last snapshot of a table that is set aside](kept-copy-refuses-a-table-that-was-being-copied.md). That is a copy of the whole store, and stays until the table is back or dropped.
- **Fix:** The copy is written anew, with the catalog and only the tables for which it is held, and without their own excluded columns (`replica/src/narrowed_copies.rs`). That happens when the stream's protections change while such a table is set aside, and after an hour in any case, since its files may have values that were excluded just before it was made. Removing the copy at each new exclusion was rejected, since it may have those tables' last rows. So was deleting from it: the snapshot that it is held for would keep the old versions.
- **Test:** `a_copy_does_not_outlast_the_exclusion_of_another_tables_column`, `a_copy_loses_its_own_tables_excluded_columns_and_keeps_the_rest_through_a_restore` and `an_old_copy_is_narrowed_though_nothing_has_been_excluded_since`, in `postgres_source/kept_copies/set_aside_tables.rs`.
- **Cost:** A scan and a write of those tables, with 32 MB beside the store's budget. Afterwards the copy takes only their room. A copy's `contents` file has two more fields.
