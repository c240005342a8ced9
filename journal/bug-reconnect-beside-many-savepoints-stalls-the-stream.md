# A reconnect beside a job of very many savepoints stalls the stream

**Open.**

- **How it shows:** In run 7424 of [the promises](213-promises-checked-a-third-time.md), with `pgoutput`, the decoder was killed 7 s into a job of 1.5 million subtransactions.
  No commit reached a replica in the 275 s until the run gave up. The same story stalls `87b896bf` too.
- **Cause:** After a reconnect PostgreSQL's sender streams nothing until it has passed what the slot has confirmed. Until then it spills each subtransaction to a file of its own, ever more slowly:
  37,000 files after 17 s, and 62,000 after 51, when it had passed 5 MB of the job's 200. It spills once `logical_decoding_work_mem` is full, which the decoder sets to 1 MB. To choose what,
  PostgreSQL 15 goes through every subtransaction so far (`hash_seq_search` under `ReorderBufferQueueChange`), and so frees one row. So the time grows with the square of their number:
  at that rate, hours for a million. PostgreSQL 18 writes as many files, but does not slow down.
- **What a fix needs:** The slot must not be confirmed past the start of such a job, or the decoder must give up the slot and copy. Neither has been tried.
- **Way around:** `--read wal` has no sender that decodes. Or give the sender room for the job, with `?options=-clogical_decoding_work_mem%3D256MB` in the source's URL;
  a job is then not staged until it has filled that.
- **Test:** `a_reconnect_does_not_make_the_source_spill_each_savepoint_of_a_job` in `crates/freshet/tests/e2e/postgres_source/rollbacks.rs` is marked as expected to fail. It counts
  the spills of a small job, and does not wait out a stall.

| A job of 600,000 subtransactions | After the decoder's restart |
|---|---|
| PostgreSQL 15 | a tenth had been read after 77 s |
| The same with 256 MB | it showed after 8 s |
| The same with `--read wal` | after 3 s |
| PostgreSQL 18 | after 24 s |
