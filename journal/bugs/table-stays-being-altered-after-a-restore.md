# A table stays "being altered" after a restore of an idle source

**Fixed.**

- **Kind:** Crashes and hangs
- **Found by:** an independent model-run test of the core.
- **How it showed:** The source was put back to a snapshot while the decoder was catching up past a migration, and lost no commit that replicas had. The table was refused with `55006`, through a `source recopy` and a restart, until the WAL had grown as long as the lost one.
- **Cause:** A transition ends where the catalog was read, far ahead of the stream. That place was in the lost WAL, and is moved back only after a failover.
- **What failed:** The test first waited for a replica to say that the table was being altered. It never does before the restore, since it holds back the commits up to the reading.
- **Fix:** On a server that has restarted, no transition ends later than its WAL then does.
- **Test:** `a_migration_ends_though_a_restore_has_lost_the_wal_in_which_it_was_seen` in `postgres_source/restores.rs`.
- **Cost:** One query after a restart.
