# A commit by which a standby was known hid a restore that undid another

**Fixed.** It came with [the waymark](restart-that-leaves-no-proof-costs-a-copy.md).

- **Kind:** Wrong answers
- **How it showed:** A standby that was the source was put back to a backup that had every commit of ours, and was started as a primary. A row was written.
  Then its later disk was put back. Replicas kept that row for good, and the decoder said nothing.
- **Cause:** The first restore had lost the waymark, but the decoder kept it. The new commit lay before its place in the WAL, so the waymark seemed to follow it, and the later disk had the waymark.
- **Fix:** A commit in WAL that the stream has already passed shows that this WAL has been written anew. The waymark is forgotten in the frame that has that commit (`note_commit` in `translate/sequencer.rs`).
  So is the spare landmark, which could do the same until the stream had passed its old end. No test has that moment.
- **Test:** `nor_does_it_hide_that_a_restore_has_been_undone` in `tools/e2e/tests/e2e/postgres_source/lost_in_restores.rs`.
- **Cost:** One comparison for each commit.
