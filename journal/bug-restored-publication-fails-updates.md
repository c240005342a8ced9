# With `--read wal` or `--publication`, a restored publication of ours fails updates of a table that loses its key

**Open.**

- **How it showed:** It came with [the fix for a first start](bug-first-start-drops-a-restored-publication.md). A followed database's dump was restored, with our publication, and a decoder
  that makes none followed the new database. A table's primary key was dropped, and PostgreSQL refused to update it from then on. It would with no decoder, too.
- **Cause:** A restored publication is left, since the restore may still be filling it. `maintain` in `source/publication.rs` empties it, but runs only if the decoder has one of its own.
- **What a fix needs:** To empty it in those modes too, where the decoder's user need not own it. None has been tried.
- **Way around it:** Drop the publication once the restore is over, or dump with `--no-publications`.
- **Test:** `a_restored_publication_fails_no_update_beside_a_decoder_that_makes_none` in `crates/freshet/tests/e2e/postgres_source/owners_work.rs` is expected to fail, in both modes.
