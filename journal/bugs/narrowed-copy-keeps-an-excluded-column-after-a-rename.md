# A narrowed copy kept an excluded column after a swap of names

**Fixed.**

- **Kind:** Security
- **Found by:** an independent model-run test of [the narrowing](set-aside-table-keeps-later-excluded-values-for-ever.md).
- **How it showed:** `--salvage` of a copy in `outdated/` still read the excluded values, if their column had taken a dropped one's name, or if a new table had taken their table's name and was set aside.
- **Cause:** Columns were matched by name, and the namesake's exclusions were taken for the table's own.
- **Fix:** Columns go by their numbers, and only the table with the same oid says what is excluded. A table that is held only for a namesake is left out if the store has it under another name, or if it is gone and the protections have changed.
- **Test:** `a_copy_loses_an_excluded_column_that_has_taken_a_dropped_ones_name` and `a_copy_that_is_held_for_a_namesake_does_not_outlast_the_exclusion_of_its_own_table`, in `postgres_source/kept_copies/set_aside_tables.rs`.
- **Cost:** A replica cannot tell dropped from excluded. So beside an exclusion a copy also loses its table's dropped columns, and a dropped table whose namesake is set aside.
