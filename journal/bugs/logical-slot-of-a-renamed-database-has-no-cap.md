# With `pgoutput`, the slot of a renamed database kept WAL without a cap

**Fixed.**

- **Kind:** Harm to the source
- **How it showed:** The database was renamed, with or without another in its place. The decoder refused to go on, and its slot passed `--max-source-wal`.
  After a swap the log even said that it had been dropped.
- **Cause:** [The fix for `--read wal`](wal-slot-left-by-a-renamed-database.md) left logical slots out, and the cap dropped only a slot of the URL's database.
- **Fix:** The decoder goes in by `postgres`, and caps a slot of its name in any other database, if the server is the same and the slot stands no further than
  the stream that came through it (`source/former_databases.rs`). A slot that is ahead of the stream, as in mid-copy, is not provably ours, and stays.
- **Test:** `the_logical_slot_of_a_renamed_database_keeps_to_the_cap` in `tools/e2e/tests/e2e/postgres_source/slots_out_of_reach.rs`. Without the fix the slot stayed.
- **Cost:** one more login each time that a decoder which cannot stream measures its slot.
