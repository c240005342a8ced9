# Behind PostgreSQL, lag is many syncs long

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** a model-run test, with a library that slowed each sync.
- **How it showed:** with two decoders on disks that sync in 100 ms, the worst lag was 2.3 s beside migrations, and 9 s beside jobs.
- **Cause:** each decoder synced its catalog, its spools and its log one after another, and the standby began only when the active one had ended.
- **Fix:** [all of a group's syncs run at once](../840-one-sync-for-a-commit.md), and the catalog and the spools' indexes are saved in the background.
- **Test:** `tools/e2e/tests/e2e/postgres_source/held_syncs.rs`.
