# A new table that had only got an owner or a key was taken for an excluded one

**Fixed.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of the fixes, which also found `unseen-partition-leaks-through-an-archive`.
- **How it showed:** It had an excluded table's columns, and was made while no decoder ran. Conversely, a partition that had gone from an excluded parent to another was replicated.
- **Cause:** [The traces](bug-table-renamed-unseen-escapes-its-exclusion.md) were too coarse: any write of the row type or the first column counted, and no partition did.
- **Fix:** A write that a new owner accounts for is no rename, and a detachment must have written every column. A partition counts if it is named for the excluded table and not for its parent.
- **Test:** `lasting_exclusions::a_new_owner_key_or_parent_is_no_trace_of_an_excluded_name`.
- **Cost:** The decoder reads `pg_shdepend`.
