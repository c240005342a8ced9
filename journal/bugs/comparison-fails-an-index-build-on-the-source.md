# A comparison after a migration failed an index build on the source

**Fixed.** It came with [the comparisons](../820-comparing-migrated-tables.md), and was in no release.

- **Kind:** Harm to the source
- **Found by:** a model-run test of those comparisons.
- **How it showed:** Five seconds after an `ADD COLUMN`, `CREATE INDEX CONCURRENTLY` on any table waited for the decoder. Under a `lock_timeout` of 2 s it failed, and left an invalid index.
- **Cause:** A comparison reads its whole table under one snapshot, and such a build waits for every older snapshot. A count in the background did the same.
- **Fix:** Both give way within about 0.3 s to anybody who waits for a snapshot of the decoder's. The table stays due.
- **Test:** `a_comparison_gives_way_to_an_index_build` in `tools/e2e/tests/e2e/postgres_source/compared_tables.rs`.
- **Cost:** One more connection during a scan of over 0.2 s. A table that takes longer to read than the source goes without such a build is never compared.
