# A dump can have old rows beside a sequence that was restarted during it

**Open.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of clients.
- **How it showed:** pg_dump exited 0 with ids up to 1000, and the sequence at 1.
- **Cause:** The newest reading is taken, on the belief that a sequence only advances.
- **What a fix needs:** A reading already has each sequence's file, which a restart changes. `known_state` in `sql/src/scalar/functions/sequences.rs` must compare that with the snapshot's `pg_class.relfilenode`, and fail with `55006` if they differ. Comparing values would not do, since the snapshot's own reading may be old.
- **Test:** `a_sequence_that_was_restarted_after_a_snapshot_gives_that_no_value_behind_its_rows` in `postgres_source/dumps.rs`.
- **Cost:** A dump would fail if a sequence is restarted or altered during it.
