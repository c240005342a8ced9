# A table that has an excluded name only while no decoder looks, and keeps no trace of it, is replicated

**Open.**

- **Kind:** Security
- **Workaround:** Exclude the name that the table will get as well.
- **Found by:** reading the manual and the journal against the promises.
- **How it showed:** It is made and renamed while the decoder is down, with other columns than any excluded table, and no key that has the whole name of one. Or it is made and renamed between two readings of a polled catalog.
- **Cause:** The catalog has no history, so a decoder [goes by traces](table-renamed-unseen-escapes-its-exclusion.md), and only as a session begins.
- **What a fix needs:** The catalog's history from the slot's position on. The physical WAL has it, and a decoder with [a checkpoint](../520-a-checkpoint-of-the-catalog.md) follows that, so only one without is open to this. `pgoutput` has none of it. Until then, name the later table in `--exclude` too.
- **Test:** `lasting_exclusions::so_does_one_that_is_unlike_any_which_has_had_that_name` is expected to fail.
- **Cost:** None so far.
