# With `--read wal`, commits of wide rows made the decoder panic at every start

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** 40 transactions of one 1 MB row each committed together: "writers close a frame long before its limit".
- **Cause:** the cursor translated a whole message of WAL before the frame could be sent. One `COPY` batch of wide rows did it too.
- **Fix:** the cursor stops when the frame is full, after any commit and after any row, and goes on from there.
- **Test:** `commits_of_wide_rows_that_come_in_one_message_…` and `one_record_of_many_wide_rows_…` in
  `tools/e2e/tests/e2e/postgres_source/wal/values.rs`. Without the fix the decoder panicked in both.
- **Cost:** one comparison for each row.
- **Attack:** about 2,600 transactions of wide rows, with savepoints, `TRUNCATE`, new tables and a long job, while the decoder was
  killed some 100 times, with the backlog's cursor at work in at least 15. No reader saw part of a commit, and the rows agreed.
