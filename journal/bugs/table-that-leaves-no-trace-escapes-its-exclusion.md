# A table that has an excluded name only while no decoder looks, and keeps no trace of it, is replicated

**Fixed.**

- **Kind:** Security
- **Found by:** reading the manual and the journal against the promises.
- **How it showed:** It is made and renamed while the decoder is down, with other columns than any excluded table, and no key that has the whole name of one. Or it is made and renamed between two readings of a polled catalog.
- **Cause:** The catalog has no history, so a decoder [goes by traces](table-renamed-unseen-escapes-its-exclusion.md), and only as a session begins.
- **Fix:** [A table in doubt stays off](../472-a-table-in-doubt-stays-off.md), whatever it resembles, and polled readings ask too.
- **Test:** `lasting_exclusions::so_does_one_that_is_unlike_any_which_has_had_that_name` and `so_does_one_that_has_had_it_only_between_two_readings`.
- **Cost:** While an excluded name is free, a table that is made and given an owner unseen needs `--lift`.
