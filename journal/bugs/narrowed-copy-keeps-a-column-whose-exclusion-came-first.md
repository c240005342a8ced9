# A narrowed copy kept a column whose exclusion arrived before its table's definition

**Fixed.**

- **Kind:** Security
- **Found by:** a failure of `a_copy_loses_its_own_tables_excluded_columns_and_keeps_the_rest_through_a_restore`, which came only now and then.
- **How it showed:** A copy in `outdated/` named a new exclusion in its contents, and still had the values. After a restore of the source it went to `kept/` with them.
- **Cause:** A session lists its excluded columns in its first frame. The definition that lacks them follows once it streams. A copy that was narrowed in between let the old definition veto the list.
- **Fix:** A column that the protections list is never taken as shown.
- **Test:** `a_column_goes_though_its_exclusion_arrives_before_its_tables_definition` in `crates/replica/src/narrow_store.rs`. The decoder asks the source nothing between the two frames, so no test of processes could hold it there.
- **Cost:** None. The copy is no longer written a second time when the definition arrives.
