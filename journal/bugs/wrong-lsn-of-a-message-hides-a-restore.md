# A wrong LSN from `pg_logical_emit_message` hid a restore

**Fixed.**

- **Kind:** Lost data
- **How it showed:** Aurora is reported to return a place far beyond the WAL, and a wrapper did so in the test. After a restore the source had 101 rows, and the replica 51.
- **Cause:** That value was a landmark's place, so the first landmark seemed to follow every commit.
- **Fix:** The place comes from `pg_current_wal_insert_lsn()`. A stored landmark that lies beyond the WAL proves nothing.
- **Test:** `a_restore_is_noticed_though_logical_messages_are_given_places_beyond_the_wal` in `postgres_source/restores.rs`.
- **Cost:** A stream that has stored such a landmark may be copied once, at its source's next restart.
