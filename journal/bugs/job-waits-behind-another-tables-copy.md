# A job, and every commit after it, waits behind the copy of another table

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** [Journal 131](../131-a-copy-that-commits-late.md) had left it undone, and it had no test. A replica on a thin link was fetching one table's copy, and small commits to another went on showing.
  A job on that other table did not, though the link needed only seconds for it. [P7 and P16](../210-the-promises.md) promise that it does.
- **Cause:** The rows of committed transactions are sent in commit order, and the copy had committed first. A replica may commit a copy late, but not a job.
- **Fix:** A node knows a copy's spool by the commit that begins its range. Feeds send it, and stagers stage it, after every other transaction.
  A node that restarts forgets that for the ranges begun before its last checkpoint, which then go in commit order.
- **Test:** `a_job_does_not_wait_for_the_copy_of_another_table` in `tools/e2e/tests/e2e/postgres_source/job_delays.rs`.
- **Cost:** A copy stands still for as long as jobs fill the link.
