# With `--read wal`, a slot is left behind when the database is swapped for another, and keeps WAL for ever

**Fixed.**

- **Kind:** Harm to the source
- **How it showed:** After two renames the decoder followed the new database with a second slot. The first held 254 MB
  with a cap of 64 MB, and outlasted `freshet source remove`. After a drop and a re-creation, the old slot stays on
  standbys.
- **Cause:** The slot is named after the database's present oid. An old one was an orphan only if its database was gone, and nothing was
  looked for while the decoder could not log in.
- **Fix:** The catalog keeps the oid, and each former one with the position where the stream left it (`source/former_databases.rs`). Its slot
  is dropped on every host, unless it stands further on, as another cluster's would. A decoder that is shut out of its database goes in by
  `postgres`, to drop the slot of a dropped database and to cap that of a renamed one.
  That takes a node with the stream. With none, the old slot may be anybody's: give `source remove` the database's new name.
- **Test:** `no_slot_keeps_wal_for_a_database_that_was_swapped_out_by_renames` and `nor_on_any_host_for_one_that_was_dropped_or_renamed_…` in
  `tools/e2e/tests/e2e/postgres_source/wal/going_on.rs`. Without the fix the slots stayed.
- **Cost:** A field in the decoder's catalog, within format 6. A database that is swapped back is always copied afresh.
