# A prepared statement at once reads a new table that hides its own

**Open.**

- **Kind:** Wrong answers
- **Workaround:** Name the table with its schema.
- **Found by:** an earlier comparison of prepared statements with PostgreSQL's.
- **How it showed:** A table of the same name is made in an earlier schema of the search path. The source goes on reading the old
  one until it plans again, as it does after any `ANALYZE`. A replica reads the new one.
- **Cause:** Each execution looks its names up again.
- **What a fix needs:** A prepared statement must keep the relations that its names meant, in both binders, and give them up when
  the source would. Replicas are not told of every such moment, so pinning alone would be wrong for longer than this is.
- **Its bound:** A replica answers as a new connection to the source does, and as the same one does after any `ANALYZE` of the old table. The test asserts both.
- **Test:** `a_prepared_statement_keeps_its_table_when_a_new_one_hides_it`, in
  [postgres_source/drivers/sessions.rs](../../tools/e2e/tests/e2e/postgres_source/drivers/sessions.rs).
- **Cost:** None.
