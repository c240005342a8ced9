# A decoder that lost its disk sent a column that was being kept off

**Fixed.**

- **Kind:** Security
- **How it showed:** with `--exclude-columns users.password`, a detached partition's passwords stayed off until the
  decoder was started on an empty disk. Then the replica gave them. A decoder that emptied a damaged stream, or had an old
  disk, forgot in the same way, and then also took flags that excluded less.
- **Cause:** what is kept off was only in the catalog of the decoder's own stream.
- **Fix:** it is also a file beside the stream, and a row in each replica's store. A decoder that lacks the end of the stream
  heeds the file, and asks the replicas that have called on it (`node/protections.rs`). It is not kept on the source, where
  a decoder with `--read wal` or a given publication may write nothing. So a new disk with no replica running is a first start.
- **Test:** `a_column_that_was_kept_off_stays_off_when_the_decoder_loses_its_disk` in
  `tools/e2e/tests/e2e/postgres_source/later_changes.rs`: without the fix the replica had the passwords. Also
  `a_decoder_that_empties_its_stream_…` and `a_decoder_on_a_new_or_old_disk_…` in `protections.rs` beside it: without the fix
  the decoder copied the source.
- **Cost:** one request, its answer, one file and one row, within formats 5. Before a fresh copy a decoder waits up to 10 s
  for a replica to call, and 3 s for one that hangs. A new disk no longer spares `--lift`.
- **Attack:** With the replica down for 10 s the column was sent: [that is mended](new-decoder-disk-with-no-replica-forgets-protections.md).
  By reading, a first start does not wait, since it finds no slot, nor does a standby that has all that the slot let go of.
