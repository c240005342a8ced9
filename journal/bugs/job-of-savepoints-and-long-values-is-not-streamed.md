# A job with a savepoint for each long value is not streamed

**Open.**

- **Kind:** Memory and delay
- **Workaround:** Read the physical WAL.
- **How it showed:** With `pgoutput`, a job inserted rows of 4 kB, each in a PL/pgSQL block with an `EXCEPTION` clause. After 90 MB, PostgreSQL 18 had spilled 19,773 savepoints and streamed nothing.
  PostgreSQL 15 does the same. The rows arrive after the commit, and are right. With rows of 2 to 8 kB, the job is streamed.
- **Cause:** The sender does not stream a transaction in the middle of a value that is stored out of line. If its room is full just then, it spills the largest subtransaction, which frees one row. With rows
  of one size, the room is full again at the same place in the next row.
- **What a fix needs:** A change in PostgreSQL. With 64 MB of room in place of 1 MB, it streamed once, and then fell into the same step. Before PostgreSQL 17, the decoder gives such a sender
  [ever more room](reconnect-beside-many-savepoints-stalls-the-stream.md), so that the spills do not slow it down.
- **The way around:** `--read wal`, or a savepoint for many rows.
- **Test:** `a_job_with_a_savepoint_for_each_long_value_is_streamed` in `tools/e2e/tests/e2e/postgres_source/rollbacks.rs` is expected to fail.
