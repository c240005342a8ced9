# A replica that stops within a second of giving up a table's rows for a copy keeps none of them

**Open.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of the fixes.
- **How it showed:** It was stopped just after `ADD PRIMARY KEY`, and the source was restored before the table's copy began. No kept copy had the rows.
- **Cause:** [The last snapshot of such a table](bug-kept-copy-refuses-a-table-that-was-being-copied.md) is only in memory for its first second, and a stop does not store it.
- **What a fix needs:** To store those snapshots before the store is closed. To outlast a crash too, each would need a checkpoint at once.
- **Test:** `kept_copies::last_copies::a_replica_that_is_stopped_just_after_a_table_has_halted_stores_its_last_rows` is expected to fail whenever its stop comes in time.
- **Cost:** None so far.
