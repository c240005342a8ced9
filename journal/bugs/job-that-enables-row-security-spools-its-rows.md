# A job that enables row security sends its rows to the spools

**Closed,** by withdrawing the promise. Release 0.1.0 has it.

- **Kind:** Security
- **How it shows:** One transaction runs `ALTER TABLE users ENABLE ROW LEVEL SECURITY`, and writes enough to be streamed. Its rows reach the spools of the decoder
  and the replicas, and may reach a replica's store. `freshet inspect --rows` shows them after the commit. That commit sets the table aside, so no query does.
- **Cause:** An open job's rows are sent under the table's definition of the moment. With `pgoutput` that is the committed one, so even rows after the `ALTER` go.
  `--read wal` sees the job's own DDL once it takes the catalog from the WAL, and then sends only the rows before the `ALTER`.
- **Why there is no small fix:** Nothing foretells a later `ALTER`, and holding every job back until its commit would give up streaming. A whole fix must erase what was sent.
  For rows after the `ALTER`, `pgoutput` could look at the `xmax` of the table's row in `pg_class`, as [for composite types](job-that-widens-a-composite-spools-private-rows.md).
  But that cannot tell which DDL it was, so every job that alters or truncates a table and then fills it would cost a copy.
- **Outcome:** Replicas now [store such rows and apply the policies](../334-row-security.md). The manual says that only `--exclude` keeps a table off their disks. An upgraded
  stream still sets such tables aside, and still spools the rows of the job that enables row security.
- **Test:** `no_row_of_a_job_that_enables_row_security_is_shown_to_those_whom_it_binds` in `tools/e2e/tests/e2e/postgres_source/kept_off_elsewhere.rs`.
