# Replicas showed nothing new while temporary tables were being made

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** In an attack on [the passing over of commits](documented-short-lived-objects.md). Sessions made temporary tables all the time, beside
  a mix of synchronous and asynchronous commits. Replicas stayed at one commit until that ended. So it went with `ANALYZE` and `VACUUM` in a loop.
- **Cause:** Each reading brought a stretch, so replicas could move only to a place where the commits were exactly those that a reading saw. An asynchronous
  commit shows before an earlier one that is still being flushed, so there was no such place.
- **Fix:** The poller tells faint signs from clear ones (`source/stirrings.rs`). It counts what is made in schemas that are not temporary, and word of a relation
  without such an entry is faint. Where all signs are faint, replicas move to the first commit that a reading did not see (`translate/stretches.rs`).
  With `--read wal`, only the order of the commits that change the catalog counts.
- **Test:** `temporary_tables_stop_no_replica_beside_commits_out_of_order` and the two after it, in `tools/e2e/tests/e2e/postgres_source/short_lived.rs`.
  Without the fix, `WAIT FOR LSN` ran out after a minute in each.
- **Cost:** Each reading counts some hundreds of index entries more, and two for each object in the database's schemas. An index leaves only a faint sign, so one that
  hides a table for some milliseconds is not passed over if it is dropped while such a commit is being flushed. With `pgoutput`,
  [endless migrations took another fix](endless-migrations-hold-replicas-back.md).
