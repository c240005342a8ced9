# With `pgoutput`, migrations that never paused held replicas back until they ended

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** One session ran `ALTER TABLE` in a loop, beside a steady mix of synchronous and asynchronous commits. Replicas went on answering, rightly, at one
  old commit. So it went with `TRUNCATE` in a loop, and with `track_counts = off`.
- **Cause:** It came with [passing over commits](documented-short-lived-objects.md) whose catalog is not proved. While every reading found a change, replicas
  moved only to a place where the commits were exactly those that a reading saw. With such a mix there is hardly one.
- **Fix:** Replicas move to the last commit that a reading saw, if none of the earlier ones that it missed has changed the catalog (`translate/stretches.rs`). Those
  were committing during the reading, so they rest on nothing that it missed. `pgoutput` does not say which commits change the catalog, but it gives the start and
  the end of each commit's record, and one of 64 bytes or less has no room for an invalidation. Besides, a table that merely gets other files is now a faint
  sign (`source/fingerprint.sql`), so `TRUNCATE` holds nothing back even if it is overtaken itself.
- **Test:** `endless_migrations_stop_no_replica_beside_commits_out_of_order` and the three after it, in `tools/e2e/tests/e2e/postgres_source/short_lived.rs`.
  The last in that file holds the answers against a view's life under the same load.
- **Cost:** Within a stretch, replicas take a snapshot after each run of commits that a reading saw. The fingerprint also reads each relation's row type.
  [A narrower case remains](overtaken-migrations-hold-replicas-back.md).
