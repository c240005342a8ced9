# The copy that is held for a set-aside table can lose it, or a dropped column, beside an exclusion

**Fixed.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of [the narrowing of held copies](set-aside-table-keeps-later-excluded-values-for-ever.md) and [its repair](narrowed-copy-keeps-an-excluded-column-after-a-rename.md). Those fixes brought it.
- **How it showed:** A table is set aside, and is replaced by a new one of its name, which is set aside too. Then an unrelated table that `--exclude` names is renamed and made anew. After the source is restored from an older backup, no copy has the lost rows. Likewise, if the table has an excluded column, a column that is dropped while it is set aside goes from the copy. No option has changed in either case.
- **Cause:** By reading, `if_due` in `narrowed_copies.rs` leaves a dropped table out whenever the digest of the protections has changed, and any excluded table's oid changes that. `leave_out_excluded_columns` in `narrow_store.rs` cannot tell a dropped column from an excluded one.
- **Fix:** The replica reads the stream's protections, and leaves out only the tables and columns that those list, or whose name a flag has.
- **Test:** `a_copy_that_is_held_for_a_namesake_outlasts_the_rotation_of_an_excluded_table` and `a_held_copy_keeps_a_column_that_is_dropped_beside_an_excluded_one` in `kept_copies/set_aside_tables.rs`.
- **Cost:** A table that is only taken out of `--tables` stays in a copy that is held for its namesake.
