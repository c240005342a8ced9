# With `--read wal`, one commit record of over 17 MB stops the decoder for good

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** After a job with 4.6 million subtransactions, or one with 1.1 million invalidations in another
  database, no commit arrived, even after a restart.
- **Cause:** `KEPT_BYTES_MAX` in `crates/pgwal/src/pages.rs` cuts the record short, and `Ending::of` then takes it for
  one that it does not know.
- **Fix:** The record of a commit or an abort keeps all but its invalidations, which are shed as they arrive once it is
  too large. It then counts as having altered every relation of its own database.
- **Test:** `a_commit_record_of_18_mb_in_another_database_is_passed_over` in
  `tools/e2e/tests/e2e/postgres_source/wal/going_on.rs`. Without the fix the decoder says "millions of
  subtransactions". `crates/pgwal/tests/records.rs` has the other forms.
- **Cost:** Four bytes of memory for each subtransaction while its record is read.
- **Attack:** A prepared commit of 21 MB in our own database, with DDL and changed keys, and an abort of 18 MB, were
  followed. But a flipped bit in a huge commit's xid passed, which would lose it. Every huge record is now summed as it
  passes. `a_changed_byte_is_noticed_in_a_record_that_is_too_large_to_keep` in `records.rs` failed before that.
