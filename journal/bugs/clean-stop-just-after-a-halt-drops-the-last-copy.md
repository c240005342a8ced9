# A replica that stops within a second of giving up a table's rows for a copy keeps none of them

**Fixed.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of the fixes.
- **How it showed:** It was stopped just after `ADD PRIMARY KEY`, and the source was restored before the table's copy began. No kept copy had the rows.
- **Cause:** [The last snapshot of such a table](kept-copy-refuses-a-table-that-was-being-copied.md) is only in memory for its first second, and a stop does not store it.
- **Fix:** A stop stores all those snapshots before the store is closed. That had been done in `5a96ce4b`, for at most 32, but the test kept its marker, which lets it pass either way. The marker and [the limit](thirty-third-halted-table-is-in-no-kept-copy.md) are gone.
- **Test:** `a_replica_that_is_stopped_just_after_a_table_has_halted_stores_its_last_rows` in `postgres_source/kept_copies/last_copies.rs`.
- **Cost:** A stop takes a checkpoint for each. A crash in that first second is made good by the replay, unless the store was flushed in that second too.
