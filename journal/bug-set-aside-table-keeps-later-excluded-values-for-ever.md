# While a table is set aside, a replica's disk keeps values that are excluded later

**Open.**

- **Kind:** Security
- **Found by:** an independent model-run test of the fixes.
- **How it showed:** After `--exclude-columns users.password`, `--salvage` still read the passwords from a copy in `outdated/`. Queries of the replica itself do not get them.
- **Cause:** It is a cost of [keeping the last snapshot of a table that is set aside](bug-kept-copy-refuses-a-table-that-was-being-copied.md). That is a copy of the whole store, and stays until the table is back or dropped.
- **What a fix needs:** A copy that has only the tables for which it is held. Removing it at each new exclusion would give up what may be their last rows.
- **Test:** `kept_copies::set_aside_tables::a_copy_does_not_outlast_the_exclusion_of_another_tables_column` is expected to fail.
- **Cost:** None so far.
