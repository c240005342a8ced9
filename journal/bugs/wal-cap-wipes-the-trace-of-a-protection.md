# The cap on WAL wiped out the sign that something had been kept off the replicas

**Fixed.**

- **Kind:** Security
- **How it showed:** A decoder on a new disk, with a flag forgotten, [waited for a replica](new-decoder-disk-with-no-replica-forgets-protections.md). Its slot
  came to `--max-source-wal`, as it must in a long wait. At its next start it copied the excluded table.
- **Cause:** The cap drops slot and publication, which are the traces. Only the process remembered them.
- **Fix:** The cap leaves a physical slot `freshet_sel_5` that keeps no WAL (`source/wal_limit.rs`). The next copy drops it, and so does `source remove`.
  It is [made first](crash-in-the-cap-wipes-the-trace-of-a-protection.md). A server that allows no physical slot still keeps no trace.
- **Test:** `nor_does_the_cap_on_wal_end_that_wait` in `tools/e2e/tests/e2e/postgres_source/protections.rs`. Without the fix the decoder became ready.
  `a_fresh_copy_after_the_cap_needs_nobody_and_leaves_one_slot` guards the fix.
- **Cost:** one idle slot for as long as the wait lasts.
