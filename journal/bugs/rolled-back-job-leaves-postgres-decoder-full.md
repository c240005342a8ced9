# A job that fills the disk of a decoder of PostgreSQL stops it for good, even once it is rolled back

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** An open job filled the decoder's disk to its reserve, and was rolled back. No later commit reached
  the replica until the disk was given room.
- **Cause:** A full decoder starts no session, and only a new session's epoch ends the open transactions.
- **Fix:** A full decoder asks the source about the large transactions that it was streaming. Once one has aborted it
  discards all open spools, and so has room for a session. That asks about each large transaction that had ended before it
  began, and passes over the rows of those that aborted, or the job would fill the disk again. A decoder that does not know
  whose its spools are, as after a restart, discards them and finds out by one more session. One whose partner is going on
  looks ahead in that one's log, as [a replica does](rolled-back-job-leaves-replica-full-for-good.md).
- **Test:** `a_decoder_of_postgres_that_a_job_has_filled_goes_on_once_the_job_is_rolled_back`, and the two after it for a
  restart with `--read wal` and for a standby decoder, in `tools/e2e/tests/e2e/postgres_source/rollbacks.rs`. Without
  the fix all three stayed full.
- **Cost:** One round trip for each large transaction in a session's backlog. The other open transactions are read again. A
  full standby whose partner is silent discards its open spools, and must fill itself again if that returns and commits one.
  A rollback to a savepoint was [another bug](rollback-to-a-savepoint-leaves-a-node-full.md).
