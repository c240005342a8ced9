# A job that was resumed twice repeated its rows

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the physical WAL.
- **How it showed:** While a standby that the source waits for was down, the decoder was restarted twice beside a job of
  117,000 rows. The replica got about 126,500.
- **Cause:** The second session read the WAL from before the bookmark, and left a new one that had all the rows but its own,
  earlier place.
- **Fix:** A resumed job gets no bookmark until the WAL has been read up to its last one. Writing a bookmark asserts that.
- **Test:** `wal::restarts::a_job_that_resumes_twice_while_the_source_position_stands_still_repeats_no_row`.
- **Cost:** None.
