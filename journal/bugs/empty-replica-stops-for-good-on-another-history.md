# A replica with an empty store stops for good when its decoder returns with an old disk

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** It had its base backup and no frame yet. It said "stopping, and keeping all data", and never
  answered.
- **Cause:** A replica knows that it is behind PostgreSQL only by a source position in its store (`track_readiness` in
  `crates/replica/src/supervisor.rs`). An empty store has none, so the rule for our own primary applies.
- **Fix:** A decoder of PostgreSQL refuses with `Overruled`, which says that its word is final. The replica infers nothing from its store.
- **Test:** `a_replica_with_an_empty_store_fills_itself_from_a_decoder_on_an_old_disk` in
  `tools/e2e/tests/e2e/postgres_source/old_disks.rs`. Without the fix the replica never answered.
- **Cost:** Wire protocol 6.
