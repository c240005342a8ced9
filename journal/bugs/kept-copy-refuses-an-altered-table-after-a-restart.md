# After a replica restarted amid a migration, its kept copy could not read the altered table

**Fixed.**

- **Kind:** Lost data
- **Found by:** a model-run reading of [an earlier fix](kept-copy-refuses-a-table-that-was-being-altered.md).
- **How it showed:** A replica was restarted while readers were held before an `ALTER TABLE`, and the source was then restored. Its only kept copy refused the table that had the lost row.
- **Cause:** The place where readers were held was only in memory.
- **Fix:** `held_place.rs` keeps it in a file beside the store, which is opened with that snapshot pinned. The file is removed before readers move on, so it never names versions that have been collected. It is written once the applier has caught up, once a second in a backlog, and when the applier stops. The first fix released the snapshot before a stop's last flush, so its test often failed. A missing write at the stop was guessed first, wrongly. Writing it at every mark was rejected: a backlog can have thousands.
- **Test:** `so_it_is_if_the_replica_has_restarted_since` in `postgres_source/kept_copies/last_copies.rs`.
- **Cost:** Three syncs in the applier for a stretch that it waits in. A crash within a stretch's first second of a backlog, just after a flush, still finds no file.
