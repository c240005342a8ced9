# Rolling back the job that had filled a replica's disk did not free it

**Fixed.**

- **Kind:** Crashes and hangs
- **Found by:** a model-run test of full disks.
- **How it showed:** An open job filled a replica's last 120 MB, and was rolled back. Only 31 MB came free, and no later commit showed.
- **Cause:** A full replica looks ahead for aborts, but discarded only the spool. The staged segments went when the applier met the abort, which it could not receive without room.
- **Fix:** An abort that is seen ahead is made in the store too, and the vacuum then removes the job's segments.
- **Test:** `a_full_replica_frees_the_segments_of_a_job_that_is_rolled_back`, in `tools/e2e/tests/e2e/full_disk.rs`.
- **Cost:** None. A rollback to a savepoint still frees only the spool, and rows that went to RocksDB stay until the replica has come to the abort.
