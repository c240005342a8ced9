# A job that enables row security sends its rows to the spools

**Open.** Release 0.1.0 has it too.

- **How it shows:** One transaction runs `ALTER TABLE users ENABLE ROW LEVEL SECURITY`, and writes enough to be streamed. Its rows reach the spools of the decoder
  and the replicas, and may reach a replica's store. `freshet inspect --rows` shows them after the commit. That commit sets the table aside, so no query does.
- **Cause:** An open job's rows are sent under the table's definition of the moment. With `pgoutput` that is the committed one, so even rows after the `ALTER` go.
  `--read wal` sees the job's own DDL once it takes the catalog from the WAL, and then sends only the rows before the `ALTER`.
- **Why there is no small fix:** Nothing foretells a later `ALTER`, and holding every job back until its commit would give up streaming. A whole fix must erase what was sent.
  For rows after the `ALTER`, `pgoutput` could look at the `xmax` of the table's row in `pg_class`, as [for composite types](bug-job-that-widens-a-composite-spools-private-rows.md).
  But that cannot tell which DDL it was, so every job that alters or truncates a table and then fills it would cost a copy.
- **Way around it:** Commit `ENABLE ROW LEVEL SECURITY` before the load.
- **Test:** `no_row_of_a_job_that_enables_row_security_reaches_a_file` in `crates/freshet/tests/e2e/postgres_source/kept_off_elsewhere.rs` is expected to fail.
