# A restore with its clock set back, and then a second restart, can hide the loss of a commit that has a replication origin

**Fixed.**

- **Kind:** Wrong answers
- **How it shows:** It is what is left of [a wider bug](clock-set-back-hides-a-restore.md). With `pgoutput`, replicas keep a lost row for good if all of these hold:
  - The last commit has an origin, and the restore loses no landmark. So the backup is from the last ten seconds, or the decoder was down from then until just before the loss.
  - The restore sets the clock back, and a commit with the same time of an origin falls at the very same byte of the WAL, before the clock is back where it was.
  - The server is then promoted, or restarts with a later clock, before the decoder has seen it.
- **Cause:** `pgoutput` gives nothing by which the two commits differ, and nothing on that server shows what its clock has done.
- **What was tried:** Holding the server's start and the last landmark against the commit mends every other case. Never trusting such a commit would mend this one, but then each restart of a subscriber
  in the midst of commits would stop replicas for a whole copy. Reading each such commit in the physical WAL before it is shown would take a second sender for good.
- **Fix:** A likeness is never proof. A frame with such a commit leaves only once a landmark follows it (`session/origins.rs`). [237](../237-commits-with-an-origin.md) has the options.
- **Test:** `not_even_if_no_landmark_is_lost_with_that_commit` in `tools/e2e/tests/e2e/postgres_source/lookalikes.rs`, which was an expected failure. The test after it shows that a restart costs no copy.
- **Cost:** On a source that has an origin, up to 0.2 s of lag, and up to 105 transaction ids a second.
