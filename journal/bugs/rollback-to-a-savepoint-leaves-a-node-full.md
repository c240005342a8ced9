# A job that filled a node's disk within a savepoint stopped it, even once that was rolled back and the rest had committed

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** A job filled the disk of a decoder of PostgreSQL, went back to a savepoint from before its first row, and committed.
  No later commit reached the replica. Replicas, standbys and decoders of voters did the same.
- **Cause:** A full decoder [asked the source](rolled-back-job-leaves-postgres-decoder-full.md) only about whole transactions, and a full
  follower that [looks ahead](rolled-back-job-leaves-replica-full-for-good.md) heeded aborts and not cuts.
- **Fix:** A cut voids all that lies between a spool's end and itself, so a full follower appends it at once, out of the reserve. A decoder
  of voters finds it in the log, and a replica or a standby on the bulk lane. A decoder of PostgreSQL also asks about the subtransaction
  that wrote each job's last rows. With `--read wal` its next session asks about writers that are older than itself, and passes over the
  rows of those that have aborted.
- **Test:** `a_decoder_that_a_job_has_filled_goes_on_once_that_is_rolled_back_to_a_savepoint_and_commits` and the two after it in
  `tools/e2e/tests/e2e/postgres_source/rollbacks.rs`; `a_full_replica_goes_on_after_a_rollback_to_a_savepoint` and the next in
  `tools/e2e/tests/e2e/poor_machines.rs`.
- **Cost:** A full replica or standby receives the rest of its open jobs, from each upstream, and throws it away. With `--read wal`, up to
  a round trip for each frame of a backlog that has savepoints. Under a quota that has no room even for the cut, only a whole
  rollback frees the disk.
