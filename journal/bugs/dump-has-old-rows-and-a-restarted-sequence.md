# A dump had old rows beside a sequence that was restarted during it

**Fixed.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of clients.
- **How it showed:** pg_dump exited 0 with ids up to 1000, and the sequence at 1.
- **Cause:** The newest reading was taken, on the belief that a sequence only advances.
- **Fix:** A reading has each sequence's file, which a restart changes. Under REPEATABLE READ, a file that is not the snapshot's makes the query take a later snapshot, or fail if it cannot. So does a value that lies before the snapshot's own reading, since `setval` keeps the file (`dump-has-old-rows-and-a-sequence-that-setval-reset`, which the first fix missed). That reading may be a second old, so values alone would not do, and a `setval` to within that second's values still passes. Other statements still get the newest value, as on the source, so monitors do not starve beside frequent restarts.
- **Test:** `a_sequence_that_was_restarted_after_a_snapshot_gives_that_no_value_behind_its_rows` in `postgres_source/dumps.rs`, and `postgres_source/sequences.rs`.
- **Cost:** A dump fails if a sequence is restarted or altered during it, or so shortly before it that the mirror lacks that.
