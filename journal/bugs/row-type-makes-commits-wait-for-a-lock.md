# A lock on a table that is a column's type holds up all commits

**Open.**

- **Kind:** Memory and delay
- **Workaround:** Read the physical WAL.
- **How it showed:** `history.was` has the type of `users`. While a migration held `users` exclusively, the sender came to a row of `history`, and no later
  commit showed until the lock had gone. With `--read wal` the same commit showed in 0.4 s.
- **Cause:** To print the value, PostgreSQL's sender loads the row type, for which it opens the table, unless it has done so since the table last changed. It takes a reader's lock for that.
- **What a fix needs:** The sender must not print such a column. A list of columns in the publication would do that, at the price of the column itself, and setting the table aside at the
  price of the table. Either is lost for good, to spare a delay that ends with the lock. Nor can that wait until the sender does, which reads the publication as it was at the row.
- **What was tried:** Having the sender load the type beforehand, with PostgreSQL 15 and `pg_recvlogical`. It then passes the lock, but only until the next `ANALYZE` of `users`,
  and a sender that streams takes no SQL to load it again.
- **Test:** `a_lock_on_a_table_that_is_a_columns_type_holds_up_no_commit` in `tools/e2e/tests/e2e/postgres_source/job_delays.rs`, which is expected to fail.
- **Cost:** none, since nothing has changed.
