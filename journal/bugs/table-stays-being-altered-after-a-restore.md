# A table stays "being altered" after a restore of an idle source

**Open.**

- **Kind:** Crashes and hangs
- **Found by:** an independent model-run test of the core.
- **How it showed:** The source was put back to a snapshot while the decoder was catching up past a migration, and lost no commit that replicas had. The table was refused with `55006`, through a `source recopy` and a restart, until the WAL had grown as long as the lost one.
- **Cause:** A transition ends where the catalog was read, far ahead of the stream. That place was in the lost WAL, and is moved back only after a failover.
- **What a fix needs:** On a server that has restarted, to end no transition later than its WAL does. To end them at the stream's own place, as after a failover, would need a copy of each such table after every restart. That fix was written, but its first test never reached the transition, and time ran out.
- **Test:** `a_migration_ends_though_a_restore_has_lost_the_wal_in_which_it_was_seen` in `postgres_source/restores.rs` is expected to fail, if the source is written to between the decoder's start and its first reading.
- **What failed:** The test first waited for a replica to say that the table was being altered. It never does before the restore, since it holds back the commits up to the reading.
- **Cost:** None so far.
