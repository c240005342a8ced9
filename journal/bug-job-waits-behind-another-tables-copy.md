# A job, and every commit after it, waits behind the copy of another table

**Open.**

- **How it showed:** [Journal 131](131-a-copy-that-commits-late.md) had left it undone, and it had no test. A replica on a thin link was fetching one table's copy, and small commits to another went on showing.
  A job on that other table did not, though the link needed only seconds for it. [P7 and P16](210-the-promises.md) promise that it does.
- **Cause:** The rows of committed transactions are sent in commit order, and the copy had committed first. A replica may commit a copy late, but not a job.
- **What a fix needs:** For the sender to know a copy from a job, and to send it last. No fix was tried.
- **Test:** `a_job_does_not_wait_for_the_copy_of_another_table` in `crates/freshet/tests/e2e/postgres_source/job_delays.rs` is expected to fail.
- **Cost:** none, since nothing has changed.
