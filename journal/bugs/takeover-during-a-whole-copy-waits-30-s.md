# A takeover during a copy of all tables waits 30 s

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** The active decoder was killed with its standby in sync. That said "this decoder lacks the end of
  the stream", and began its copy 32 s later.
- **Cause:** `catch_up` in `node/takeover.rs` holds the new slot against a source position from before the copy.
- **Fix:** A stream whose copy is not whole needs another anyway, so the slot's position is no reason to make way. A replica that holds more
  still is one.
- **Test:** `a_standby_decoder_takes_over_at_once_during_a_copy_of_all_tables` in `tools/e2e/tests/e2e/postgres_source/old_disks.rs`.
  Without the fix the standby left the slot to its dead partner.
- **Cost:** A standby that was away from the middle of a copy, and reaches neither its partner nor a replica, now copies at once.
