# After a reconnect, small commits waited while an open job was sent again

**Open.** With `--read pgoutput` no client can mend it.

- **Kind:** Memory and delay
- **Workaround:** Read the physical WAL.
- **How it showed:** Beside an idle open job of five million rows, a commit showed in 0.02 s, and in 19 s after one reconnect. The wait grows with the
  job.
- **Cause:** A sender keeps an open job's changes in its own memory and files, which end with it. So the next one reads the WAL again from the slot's `restart_lsn`, and
  comes to later commits only after all of the job.
- **Why no client can avoid that:** PostgreSQL holds a logical slot's `restart_lsn` before the first record of the oldest open transaction, whatever is confirmed and whichever
  tables are published. A new slot waits until the job has ended. A second slot and sender would share the fate of the first in any restart or broken link.
- **What was tried:** The least that a sender can do: a second slot, confirmed past the job's rows, that does not stream and does not publish the job's table, read with
  `pg_logical_slot_get_binary_changes`. It sends nothing of the job, and still takes half to two thirds of the wait, growing alike. So keeping our spools across a reconnect
  could save at most the rest. The way to later commits that does not lead through the job is the physical WAL, which `--read wal` takes.
- **Test:** `a_small_commit_does_not_wait_for_an_idle_job_after_a_reconnect` in `tools/e2e/tests/e2e/postgres_source/job_delays.rs`, marked as
  expected to fail. Beside a million rows, a commit took 0.09 s before the reconnect and 4.3 s after it.
- **Cost:** none, since nothing has changed.

| Rows of the idle job; seconds to a later commit, on a busy machine | 1,000,000 | 4,000,000 |
|---|---|---|
| Before the reconnect | 0.00 | 0.01 |
| After it | 2.1 | 8.5 |
| PostgreSQL 15 alone, sending nothing of the job | 1.1 | 5.8 |
