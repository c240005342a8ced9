# A table with an excluded one's columns is excluded too, if it is made and given an owner while no decoder runs

**Open.**

- **Kind:** Wrong answers
- **Workaround:** Give the decoder `--lift exclude=NAME`.
- **Found by:** an independent model-run test of the fixes, which also found `unseen-partition-leaks-through-an-archive`.
- **How it showed:** Replicas lack it until `--lift exclude=NAME`. So it is with an unlogged one of any age that is set logged later. A new key used to do the same, while a partition that had gone from an excluded parent to another was replicated.
- **Cause:** [The trace of a rename](table-renamed-unseen-escapes-its-exclusion.md) is a write of the row type, which a new owner makes too. The other two are mended: a detachment must have written every column, and a partition counts if it is named for the excluded table and not for its parent.
- **What a fix needs:** The catalog's history, which a decoder of the WAL has if it has [a checkpoint](../520-a-checkpoint-of-the-catalog.md). Discounting the write that a new owner accounts for was tried, and [let rotated tables through](rotated-table-with-a-new-owner-escapes-its-exclusion.md).
- **Test:** `lasting_exclusions::a_new_owner_is_no_trace_of_an_excluded_name` is expected to fail. `a_new_key_or_parent_is_no_trace_of_an_excluded_name` has the mended parts. They were one test.
- **Cost:** None so far.
