# With `pgoutput`, a job that rolled back a savepoint beside a migration lost rows or values

**Fixed.**

- **Kind:** Lost data
- **Found by:** a model-run test, which traced the cause in PostgreSQL's source.
- **How it showed:** A job's batch failed in a savepoint, while another session made a table or added a column. None of the job's later rows in that table arrived, or the new column stayed NULL. It did so on 14 to 19, with no fault and no warning.
- **Cause:** The sender meets a row of the aborted savepoint, and `ReorderBufferResetTXN` drops all that the job has queued, with the snapshots of others' commits. The rest of the job is decoded with the old catalog. The decoder only cut the savepoint's rows.
- **Fix:** Each table remembers its last migrations. When a streamed job that has rolled anything back commits, each table that others migrated since it began is copied. [The design](../700-when-pgoutput-cannot-be-trusted.md) has the reasons.
- **Test:** The three tests `a_job_that_rolls_back_a_savepoint_keeps_its_…`, and `a_rollback_costs_no_copy_of_a_table_that_only_its_own_job_has_migrated_or_written`, in `tools/e2e/tests/e2e/postgres_source/stale_senders.rs`.
- **Cost:** One copy of such a table for each such job, and one look at every table as that job commits.
