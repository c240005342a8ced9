# A new label could set a small table aside during its copy

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** an independent model-run test of restarts and resumed jobs.
- **How it showed:** While the stream lagged, a copy met a label that had just been added. The table was refused until its
  next copy, with the advice to change or delete a sound row.
- **Cause:** Only a copy in ranges waited for the stream to explain a value that it could not read.
- **Fix:** A batch keeps each table's failure until the stream has passed the copy. A table whose schema has changed by then
  is simply copied again.
- **Test:** `wal::spared_copies::a_copy_meets_a_new_label_before_the_stream_does`.
- **Cost:** A table that really has an unfit row is set aside only when its batch ends.
