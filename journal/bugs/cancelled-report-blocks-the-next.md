# A cancelled window goes on computing, and holds up other users' reports

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** On two processors, a slow window over a million rows timed out twice. Another session's plain aggregate then
  got no answer.
- **Cause:** Windows did not look at the cancellation. Their runtime counted as idle once the query was dropped, so the next
  report was given its busy threads.
- **Fix:** Every aggregate over a window looks at the cancellation before each row's result. A runtime is busy until its last task
  has ended.
- **Test:** `a_window_that_has_timed_out_does_not_hold_up_the_next_report` in `tools/e2e/tests/e2e/runaways.rs`. Without the
  fix the replica never goes idle.
- **Cost:** One more call and one atomic load for each row of a window. Not measured.
