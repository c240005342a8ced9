# With `--read wal` or `--publication`, a restored publication of ours failed updates of a table that lost its key

**Fixed.**

- **Kind:** Harm to the source
- **How it showed:** It came with [the fix for a first start](first-start-drops-a-restored-publication.md). A followed database's dump was restored, with our publication, and a decoder
  that makes none followed the new database. A table's primary key was dropped, and PostgreSQL refused to update it from then on. It would with no decoder, too.
- **Cause:** A restored publication is left, since the restore may still be filling it. `maintain` in `source/publication.rs` empties it, but runs only if the decoder has one of its own.
- **Fix:** Any other decoder looks for one whenever it reads the schemas, and empties it (`empty_strays`). It leaves alone the one that it was given.
- **Test:** `a_restored_publication_fails_no_update_beside_a_decoder_that_makes_none` in `tools/e2e/tests/e2e/postgres_source/owners_work.rs`, in both modes. Without the fix updates failed for good.
  It now also has the restore add its table late.
- **Cost:** One small query with each reading of the schemas, and one more connection while there is something to withdraw. Only a publication's owner may alter it, and not on a standby.
  Any other decoder could never drop it either, and names it in its log.
