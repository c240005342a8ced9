# A table with an excluded one's columns is excluded too, if it is made and given an owner while no decoder runs

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the fixes, which also found `unseen-partition-leaks-through-an-archive`.
- **How it showed:** Replicas lack it until `--lift exclude=NAME`. So it is with an unlogged one of any age that is set logged later. A new key used to do the same, while a partition that had gone from an excluded parent to another was replicated.
- **Cause:** [The trace of a rename](table-renamed-unseen-escapes-its-exclusion.md) is a write of the row type, which a new owner makes too. The other two are mended: a detachment must have written every column, and a partition counts if it is named for the excluded table and not for its parent.
- **Fix:** [No table is in doubt](../472-a-table-in-doubt-stays-off.md) if one has held the excluded name all the time. Otherwise this is the rule, and the manual says so.
- **Test:** `lasting_exclusions::a_new_owner_puts_a_table_in_doubt_only_if_the_excluded_name_has_been_free`.
- **Cost:** None so far.
