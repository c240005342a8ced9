# The ranges of a copy filled a thin link ahead of a job

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** The test below, which began to fail once copies had become quicker.
- **How it showed:** A committed job got no byte through a link of 200 kB/s for over 30 s, while megabytes of another table's copy arrived.
- **Cause:** Up to 1 MB of a committed transaction may be sent beyond the bulk lane's window. Each small range of a copy commits as it is spooled, and got that allowance afresh, so the socket's buffers filled.
- **Fix:** A copy is never urgent, since no commit waits for it.
- **Test:** `a_job_does_not_wait_for_the_copy_of_another_table` in `tools/e2e/tests/e2e/postgres_source/job_delays.rs`.
- **Cost:** None.
