# A replica that is too far behind refuses every base backup once its decoder returns with an old disk

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** It said "it lacks commits that this replica holds", though the source had lost nothing. As it kept
  asking, the source was copied six times in 75 s.
- **Cause:** `check_replaces` in `crates/replica/src/upstreams/mod.rs` is a rule for our own primary, and nothing lifts
  it behind PostgreSQL.
- **Fix:** Behind PostgreSQL a base backup comes with its timeline. It may then replace a store of another history, unless that timeline has
  been replaced.
- **Test:** `a_replica_that_is_too_far_behind_fills_itself_from_a_decoder_on_an_old_disk` in
  `tools/e2e/tests/e2e/postgres_source/old_disks.rs`. Without the fix the replica never answered.
- **Cost:** Wire protocol 6.
