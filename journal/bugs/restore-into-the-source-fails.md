# `pg_restore --clean` into the source failed because of the decoder

**Fixed.**

- **Kind:** Harm to the source
- **How it showed:** The restore's `CREATE PUBLICATION` failed. With `--exit-on-error` no GRANT was restored. With the
  decoder down it succeeded.
- **Cause:** An ordinary dump holds our publication. The restore drops it first and makes it last, and the decoder made
  it again in between.
- **Fix:** Once somebody else has dropped the publication that the stream was read through, the next has the slot's name with a random ending
  (`source/publication_names.rs`). The one that the restore brings back is neither dropped nor added to, since the restore may still be at work
  on it. It is emptied, so that it makes no update fail, and `source remove` drops it.
- **Test:** `a_dump_of_the_source_can_be_restored_over_it` in `tools/e2e/tests/e2e/postgres_source/owners_work.rs`. Without the fix,
  `pg_restore` said that the publication already exists.
- **Cost:** such a restore leaves an empty publication behind. The first name [now has such an ending too](restore-meets-our-publication.md).
