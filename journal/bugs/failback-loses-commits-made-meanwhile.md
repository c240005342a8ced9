# After a switchover and back, commits never arrived, or our sender crashed the source

**Fixed.**

- **Kind:** Lost data
- **How it showed:** Behind 15, the standby had the default `wal_level`. After the switch back, its inserts and deletes never
  reached the replicas, and one update made the sender die of a segmentation fault at every reconnect.
- **Cause:** Before 16 a standby neither guards a logical slot nor gives it up. The decoder went on from any slot that was not
  past it, on any later timeline.
- **Fix:** With `pgoutput` before 16, a change of timeline always brings a fresh copy (`Slot::check_outlasts_a_switch`). `source
  check` names each other host whose `wal_level` is too low.
- **Test:** `commits_that_another_server_took_at_a_lower_wal_level_arrive_after_the_switch_back` and
  `the_check_names_a_standby_that_logs_too_little` in `tools/e2e/tests/e2e/postgres_source/switchover.rs`. Without the fix
  the replica had other rows, and the check said nothing.
- **Cost:** On 14 and 15 a failover costs a copy even where a tool has carried the slot over. Replicas go on answering meanwhile.
- **Attack:** With `--read wal`, a stretch of WAL at the level `replica` while the decoder was down. The table was copied again, and was right.
