# A crash while the cap dropped the slot wiped out the sign that something had been kept off the replicas

**Fixed.**

- **Kind:** Security
- **How it showed:** A decoder on a new disk, with a flag forgotten, dropped its `--read wal` slot at the cap, and was killed while it waited for another host.
  At its next start it copied the excluded table.
- **Cause:** [The slot that stands in for the traces](wal-cap-wipes-the-trace-of-a-protection.md) was made last, seconds after the drop.
- **Fix:** It is made first, by the statement that drops a physical slot (`source/traces.rs`). What is left is a crash of the source within that
  statement, and a server with no slot free, where it is still made last.
- **Test:** `nor_does_a_crash_in_the_middle_of_that` in `tools/e2e/tests/e2e/postgres_source/protections.rs`. Without the fix the decoder became ready.
- **Cost:** none
