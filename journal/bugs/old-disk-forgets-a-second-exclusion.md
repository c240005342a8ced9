# A decoder on an old disk sent what had been excluded since

**Fixed.**

- **Kind:** Security
- **Found by:** An independent model-run test of the default front end, as the cases `old-disk-forgets-a-second-exclusion` and `old-disk-sends-a-renamed-tables-column`.
- **How it showed:** Beside an open transaction, a restored decoder asked for no `--lift` though it lacked a later exclusion. With the right flags it sent the column of a table that had been renamed since. The replica knew better both times.
- **Cause:** The decoder asked replicas only if the slot or the traces on the source showed its disk to be old. An open transaction or a crash holds the slot back, and the slot's name says only that something is kept off.
- **Fix:** If anything is kept off, a decoder asks all replicas before its first session. If none has called, it waits ten seconds for one; [what follows then](old-disk-with-no-replica-forgets-a-second-exclusion.md) is open.
- **Test:** `a_decoder_with_an_old_disk_and_old_flags_learns_of_a_second_exclusion` and `a_decoder_on_an_old_disk_keeps_off_the_column_of_a_table_that_was_renamed_since` in `tools/e2e/tests/e2e/postgres_source/lasting_exclusions.rs`.
- **Cost:** Such a decoder streams no sooner than 1.5 s after its start, or 10 s with no replica.
