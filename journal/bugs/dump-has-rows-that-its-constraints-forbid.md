# A dump had rows that its own constraints forbade

**Fixed.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of clients.
- **How it showed:** One transaction dropped a UNIQUE constraint and inserted a duplicate. 14 of 18 dumps exited 0, and did not restore.
- **Cause:** Dropping a constraint did not mark the mirror as out of date.
- **Fix:** The loss of any constraint or unique index marks it, with either front end. So the decoder now keeps the catalog rows of checks, foreign keys and exclusions too.
- **Test:** `no_snapshot_has_a_row_beside_a_dropped_constraint_that_forbade_it` in `postgres_source/dumps.rs`.
- **Cost:** A small row for each constraint in the decoder, and one more index scan in the poller's fingerprint.
