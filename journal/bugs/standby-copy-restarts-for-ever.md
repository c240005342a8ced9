# With a standby as the source, a busy table is never copied

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** With 40 ms of round trip and 1,000 commits a second, a table was refused after a migration until
  its writers stopped.
- **Cause:** `export_snapshot` reads the positions before and after its snapshot a round trip apart, and any commit to
  the table between them starts the copy again.
- **Fix:** Both places are read in the snapshot's own message, and it is taken up to four times until replay has stood still
  between them. Its `xmin` and `xmax` settle most commits that lie between. A streamed transaction whose commit the stream
  has yet to reach [holds its rows](copy-starves-beside-overlapping-loaders.md) until then; it used to start the copy
  again too. PostgreSQL cannot be asked whether a standby's snapshot sees a transaction, so a commit that is still in doubt
  starts the copy again, as before. That takes concurrent writers, and a commit within some microseconds.
- **Test:** `a_busy_table_is_copied_from_a_standby_that_is_40_ms_away` and
  `a_copy_from_a_standby_and_the_batches_that_overlap_it_add_up_exactly`, in
  `tools/e2e/tests/e2e/postgres_source/busy_copies.rs`. Without the fix neither table was ever copied.
- **Cost:** From a busy standby, the stream may stand still for five more round trips as a copy begins.
