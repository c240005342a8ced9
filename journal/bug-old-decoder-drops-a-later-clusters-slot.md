# After `pg_upgrade`, a decoder of the old server can drop another cluster's slot on the new one

**Open.**

- **How it showed:** It came with [the fix for a carried slot](bug-upgrade-carries-a-nameless-slot-past-the-cap.md). A decoder with `--publication` was left running through an upgrade.
  A later cluster made a slot of the same name on the new server. That server crashed while the later decoder was down, and its slot held more than the old decoder's `--max-source-wal`.
  The old decoder dropped it. That costs the later cluster a copy of all tables.
- **Cause:** Beside a given publication, only the slot's statistics show that somebody has read it (`was_carried` in `source/wal_limit.rs`). A crash resets them, as
  `pg_stat_reset_replication_slot` does.
- **What a fix needs:** A sign of the slot's reader that outlasts a crash. None has been tried. The carried slot's test resets the statistics to stand for a slot that nobody has read,
  and would need a new slot there. Undoing that fix is worse: a slot with no cap can fill the source's disk.
- **Way around it:** Stop the old decoder after an upgrade, or give the later cluster another `--slot`.
- **Test:** `a_later_clusters_slot_on_the_upgraded_server_outlasts_a_crash` in `crates/freshet/tests/e2e/postgres_source/slots_out_of_reach.rs` is expected to fail.
