# A failover to a standby that lags within a rolled-back job costs a copy of all tables

**Open.**

- **Kind:** Memory and delay
- **Found by:** an independent model-run test of [the fix for overwritten WAL](restored-primary-overwrites-its-standbys-wal.md), which caused it.
- **How it showed:** With the physical WAL, a standby had replayed a job's changes but not yet its rollback, and was then promoted. The decoder said that the WAL "is of another history than our slot", and copied afresh. Nothing had been restored or lost.
- **Cause:** `check` in `history/overwrites.rs` holds that a physical slot stands before the changes of every open transaction. But once the job has ended on the primary, `standby_slots::keep` moves the standby's slot on, and PostgreSQL stops it where replay stands, which is within the job.
- **What a fix needs:** The slot must be moved only to a place that the standby has replayed, or the check must read on until such a transaction ends. Neither has been tried.
- **Test:** `a_failover_to_a_standby_that_lags_within_a_rolled_back_job_costs_no_copy` in `postgres_source/standbys/overwrites.rs`, which is expected to fail.
- **Cost:** One copy, and no answer is wrong. The earlier fix stays, since its bug lost data, which is worse.
