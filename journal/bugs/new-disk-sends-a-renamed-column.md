# A decoder on a new disk sent an excluded column that had been renamed

**Fixed.**

- **Kind:** Security
- **How it showed:** With `--exclude-columns password`, the column was renamed, and its table was set aside. A decoder on a new disk, with the same flags and no
  replica to ask, copied it.
- **Cause:** [The fix for new disks](new-decoder-disk-with-no-replica-forgets-protections.md) took the same flags for enough if they named no table.
- **Fix:** They are enough only if they name no column (`source/traces.rs`).
- **Test:** `the_same_flags_do_not_cover_a_column_that_has_been_renamed` in `tools/e2e/tests/e2e/postgres_source/protections.rs`. Without the fix the decoder became ready.
- **Cost:** with any `--exclude-columns`, a cluster that has lost every disk needs `source remove`.
