# A restore without `--clean` failed on the publication of a decoder that was already there

**Fixed.**

- **Kind:** Harm to the source
- **How it showed:** A dump of one followed database was restored into another, with the same `--slot`. `CREATE PUBLICATION` failed, since it exists.
  A decoder's first start in the middle of a restore did the same.
- **Cause:** The first publication had the slot's name, and a dump holds it. [The earlier fix](restore-into-the-source-fails.md) needs the restore to drop it first.
- **Fix:** The first name has a random ending too (`source/publication_names.rs`). A publication that has the slot's name already keeps it.
- **Test:** `a_dump_of_one_followed_database_can_be_restored_into_another` in `tools/e2e/tests/e2e/postgres_source/owners_work.rs`. Three tests that spelled the name now
  ask for it. In one of them, `so_is_one_that_its_owner_takes_over_under_a_running_decoder`, the decoder now makes another publication where it used to stop, and the owner's is left alone as before.
- **Cost:** The publication's name cannot be told from the flags any more. A database's own dump, or its physical clone's, still needs `--clean`, as for any other object that is there already.
- **Attack:** A first start could still fail a restore, in [another way and a shorter time](first-start-drops-a-restored-publication.md).
