# A job that fills a node's disk within a savepoint stops it, even once that is rolled back and the rest has committed

**Open.**

- **How it showed:** A job filled the disk of a decoder of PostgreSQL, went back to a savepoint from before its first row, and committed.
  No later commit reached the replica. By reading, a full replica or decoder of voters does the same.
- **Cause:** A full decoder [asks the source](bug-rolled-back-job-leaves-postgres-decoder-full.md) only about whole transactions, and a full
  follower that [looks ahead](bug-rolled-back-job-leaves-replica-full-for-good.md) heeds aborts and not cuts.
- **What a fix needs:** The decoder must ask about the subtransactions that wrote last, and with `--read wal` pass over the rows of those
  that aborted. A follower must free a part of a spool before it has the cut, and yet serve and recover the rest.
- **Test:** `a_decoder_that_a_job_has_filled_goes_on_once_that_is_rolled_back_to_a_savepoint_and_commits` in
  `crates/freshet/tests/e2e/postgres_source/rollbacks.rs`, which is expected to fail.
- **Cost:** none, since nothing has changed.
