# A new label can set a small table aside during its copy

**Open.**

- **Kind:** Memory and delay
- **Found by:** an independent model-run test of restarts and resumed jobs.
- **How it showed:** While the stream lagged, a copy met a label that had just been added. The table was refused until its
  next copy, with the advice to change or delete a sound row.
- **Cause:** Only a copy in ranges waits for the stream to explain a value that it cannot read.
- **What a fix needs:** A batch of small tables must keep a failure for each member, and judge it once the stream has passed
  the copy.
- **Test:** `wal::spared_copies::a_copy_meets_a_new_label_before_the_stream_does`. It is an expected failure.
- **Cost:** The table is refused for a while. No answer is wrong.
