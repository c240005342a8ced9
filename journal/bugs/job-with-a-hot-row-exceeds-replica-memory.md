# A job that updates one row many times is held whole in a replica's memory

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** One open transaction updated a row of 20 kB 70,000 times. With no report, the replica reached 1.1
  GB of 544 MB.
- **Cause:** The vacuum merges up to 64 of the job's segments, and a step can end only between two rows. So it gathers
  every version of that row.
- **Fix:** A step writes out what it has of a row as further segments, and names them all in its one edit. It deletes the
  engine's garbage as it goes. Segments that hold one row each overlap only if their positions do, so they are not merged
  again, and a reader opens each only when it comes to it. No version of an open job is dropped.
- **Test:** `a_job_that_keeps_updating_one_row_fits_a_replica` in `tools/e2e/tests/e2e/follower_memory.rs`. In the
  store's tests, `memory.rs` cuts such a job afterwards, and the model's smallest segments divide rows amid crashes.
- **Peak:** 68 MiB for 17,500 updates, and 87 for 70,000, of 544 MB.
- **Cost:** A step still takes as long as its row has versions, and a node that is stopping waits for it.
