# The end of a busy table's copy can hold one snapshot for long

**Open.**

- **Kind:** Harm to the source
- **Workaround:** Copy such a table while it is not written.
- **Found by:** reading the manual and the journal against the promises.
- **How it showed:** If rows with TOASTed values are updated during a copy, a last scan holds one snapshot throughout. If one of them changes its key, the whole table is read again under one. `VACUUM` and `CREATE INDEX CONCURRENTLY` wait for that. Any table with a key that is written during its copy is also [counted](../460-rows-must-add-up.md) under one snapshot, which reads its pages and sends no rows.
- **Cause:** Such an update comes without its long value, and the row may move from a range that is unread to one that has been read.
- **What a fix needs:** To fetch those rows one by one, by their latest keys. [Journal 371](../371-what-ranges-left-open.md) has the background. It has not been built.
- **Test:** `ranged_copies::no_change_of_a_key_has_a_whole_table_read_under_one_snapshot` is expected to fail.
- **Cost:** None so far.
