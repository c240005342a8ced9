# A job that fills a follower's disk stops it for good, even once it is rolled back

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** An open job filled a replica's disk to its reserve, and was rolled back. The replica showed no
  later commit. A decoder stops in the same way.
- **Cause:** Both lanes stop at the same level of free space, and a full follower dials nobody. The abort that would
  free the room is on the commit lane.
- **Fix:** A full replica, or decoder of voters, reads on in its upstream's log and writes none of it. When an open
  transaction aborts there, its spool is discarded, and the rest of its chunks are never written. Stopping the bulk lane
  earlier would only have lasted until small commits had filled the gap. A decoder of PostgreSQL has no such log: [it
  asks the source](rolled-back-job-leaves-postgres-decoder-full.md).
- **Test:** `a_replica_that_a_job_has_filled_goes_on_once_the_job_is_rolled_back`, which failed without the fix, and
  `a_decoder_that_a_job_has_filled_goes_on_once_the_job_is_rolled_back`, both in
  `tools/e2e/tests/e2e/poor_machines.rs`.
- **Cost:** While it is full and has open transactions, a follower receives the log and throws it away, a replica from
  each of its upstreams. It still shows no commit until there is room. A rollback to a savepoint was [another bug](rollback-to-a-savepoint-leaves-a-node-full.md).
- **Attack:** Failovers, a decoder's restart and cascades, behind voters and PostgreSQL, lost no commit. But a replica stayed full
  if its upstream no longer had the abort, if it was in mid-copy, or if not even a checkpoint fitted. The first two are mended, each with a test
  there that failed before. If the only upstream that goes back far enough is down just then, the first costs a base backup.
  The mend of the third was undone, and [made again in another way](rolled-back-job-leaves-a-quota-used-up.md).
