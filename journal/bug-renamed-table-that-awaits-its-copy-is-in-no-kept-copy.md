# A table that is renamed while it is set aside or awaits its copy is in no kept copy

**Open.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of the fixes.
- **How it showed:** A migration gave a table its first key and a new name, and the source was restored before the copy began. No kept copy had the 1,000 rows that the replica had shown.
- **Cause:** [The last snapshot of such a table](bug-kept-copy-refuses-a-table-that-was-being-copied.md) is held by name. A name that is gone passes for a dropped table, and one that a new table has taken for a table that is back.
- **What a fix needs:** An identity in the stream that outlasts both a rename and a copy, such as the source's oid. A table's id changes with each copy. Holding every snapshot while any table is away would hold them for good beside one that stays set aside.
- **Test:** `kept_copies::set_aside_tables::a_table_that_is_renamed_while_it_is_set_aside_can_be_salvaged` is expected to fail.
- **Cost:** None so far.
