# A reconnect can be taken for lost commits, and all tables are refused and copied

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** A job wrote a table just as it was published, and was the last to commit before the source
  restarted. The decoder said that the source had lost commits. This is probably the failure of journal 171.
- **Cause:** The proof of a shared history is that the sender repeats our last commit. It sent that job's rows only
  because its cache was warm, and does not send them again.
- **Fix:** A commit whose rows were all skipped is not awaited. The copy that stands in for those rows leaves a
  [landmark](restored-source-lost-commits-still-shown.md), and the next session starts after that, so they do not come twice.
- **Test:** `a_restart_after_a_job_that_wrote_a_table_as_it_was_published_costs_no_copy` in
  `tools/e2e/tests/e2e/postgres_source/busy_copies.rs`. Without the fix the decoder copied afresh.
- **Cost:** none known
