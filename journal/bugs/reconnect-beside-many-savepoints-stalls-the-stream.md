# A reconnect beside a job of very many savepoints stalls the stream

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** In run 7424 of [the promises](../213-promises-checked-a-third-time.md), with `pgoutput`, the decoder was killed 7 s into a job of 1.5 million subtransactions.
  No commit reached a replica in the 275 s until the run gave up. The same story stalls `87b896bf` too.
- **Cause:** After a reconnect PostgreSQL's sender streams nothing until it has passed what the slot has confirmed. Until then it spills each subtransaction to a file of its own, ever more slowly:
  37,000 files after 17 s, and 62,000 after 51, when it had passed 5 MB of the job's 200. It spills once `logical_decoding_work_mem` is full, which the decoder sets to 1 MB. To choose what,
  PostgreSQL 15 goes through every subtransaction so far (`hash_seq_search` under `ReorderBufferQueueChange`), and so frees one row. So the time grows with the square of their number:
  at that rate, hours for a million. PostgreSQL 18 writes as many files, but does not slow down.
- **Fix:** Before PostgreSQL 17, the decoder looks at the slot's spills once a second. If the sender has spilled small transactions for five seconds on end, and over 10,000, it is replaced by one with 64 MB.
  If that spills them for five seconds too, the next has 256 MB, and then 1 GB. After ten minutes of it with 1 GB, the slot is given up and all tables are copied. Once the slot has left
  those transactions behind, the decoder connects again with the usual room (`source/sender_room.rs`).
- **What was rejected:** To confirm nothing past such a job's start. The sender reads a job again until the slot's `restart_lsn` has passed it, which is some time after its commit, and also one
  whose tables are not published, of which the decoder sees no row.
- **Test:** `a_reconnect_beside_a_job_of_very_many_savepoints_does_not_stall_the_stream` in `tools/e2e/tests/e2e/postgres_source/rollbacks.rs`. It replaces one that was expected to fail, and that
  counted the spills of 3,000 savepoints. Those are still spilled, and take no time. The last step, the copy, has only a unit test.
- **Cost:** One more query a second. Beside such a job: two to four more reconnects, and up to 1 GB more in the sender, even if the URL has asked for less. Until the slot has left that job behind,
  others are not streamed before they have filled that room. A decoder that restarts begins with the usual room again. Savepoints of over 64 kB each count as large, and get no more.
  All this also happens with no reconnect before it, since a sender spills savepoints that have long values even while it streams. A job of rows of 2 to 8 kB, each with a savepoint, was streamed for 460 MB,
  and was then read again three times, at last with 1 GB.

| A job of 600,000 subtransactions, before the fix | After the decoder's restart |
|---|---|
| PostgreSQL 15 | a tenth had been read after 77 s |
| The same with 256 MB | it showed after 8 s |
| The same with `--read wal` | after 3 s |
| PostgreSQL 18 | after 24 s |

With the fix, on a busy machine and PostgreSQL 15, a commit showed 19 s after a reconnect beside a job of 1.5 million. The sender had taken 550 MB as it first streamed that job, and now took 930.
