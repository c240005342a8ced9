# After `pg_upgrade`, a decoder of the old server could drop another cluster's slot on the new one

**Fixed.**

- **Kind:** Harm to the source
- **How it showed:** It came with [the fix for a carried slot](upgrade-carries-a-nameless-slot-past-the-cap.md). A decoder with `--publication` was left running through an upgrade.
  A later cluster made a slot of the same name on the new server. That server crashed while the later decoder was down, and its slot held more than the old decoder's `--max-source-wal`.
  The old decoder dropped it. That cost the later cluster a copy of all tables.
- **Cause:** Beside a given publication, only the slot's statistics showed that somebody had read it (`was_carried` in `source/wal_limit.rs`). A crash resets them.
- **Fix:** The WAL must agree too. `pg_upgrade` begins it anew with `pg_resetwal`, and then makes the slots. So the file in which a carried slot begins has a first record that follows none,
  and no commit before the slot. A decoder always commits before it makes one.
- **Test:** `a_later_clusters_slot_on_the_upgraded_server_outlasts_a_crash` in `tools/e2e/tests/e2e/postgres_source/slots_out_of_reach.rs`. Without the fix the slot was dropped.
  The carried slot's test is unchanged. It still makes the slot by hand after a `pg_upgrade` of 15, and none of 17 was run.
- **Cost:** A second sender for a moment, before such a slot is dropped. On a version whose WAL Freshet does not know, the statistics alone still decide.
