# A decoder on an old disk sent what had since been kept off, if its slot was lost and no replica answered

**Fixed.**

- **Kind:** Security
- **How it showed:** `--exclude` was added. Later the decoder was given its disk and flags from before that, the slot was gone, and no replica had
  data. It copied the table.
- **Cause:** Only a slot that is past the stream showed that a disk is old.
- **Fix:** With no slot, what the source [shows](new-decoder-disk-with-no-replica-forgets-protections.md) must be of the stream's flags or of the present ones
  (`node/protections.rs`). With `--read wal` or `--publication`, dropping the slot takes away all that the source shows, as `source remove` does. And a physical
  slot shows only that something is kept off, not what.
- **Test:** `an_old_disk_that_finds_no_slot_and_no_replica_does_not_trust_its_flags` in `tools/e2e/tests/e2e/postgres_source/protections.rs`.
  Without the fix the decoder became ready.
- **Cost:** none known
