# With `pgoutput`, a job that added a column lost its values if another table held its row type

**Fixed.**

- **Kind:** Lost data
- **Found by:** a model-run test, which traced the cause in PostgreSQL's source.
- **How it showed:** A migration added a column and filled it, while a row of a history table with that table's row type was updated. 7,000 of 40,000 values were NULL on the replica.
- **Cause:** Between two of the job's blocks the sender printed the history's row, and so cached the table as it was committed. `ReorderBufferProcessTXN` runs a job's invalidations after a block, and not before the next. The table had once had those columns, so the layout passed its proof.
- **Fix:** If any column holds a table's row type, a streamed job that writes it beside a change of its columns has it copied. [The design](../700-when-pgoutput-cannot-be-trusted.md) has the reasons.
- **Test:** `a_table_whose_row_type_is_held_keeps_the_values_of_a_column_that_a_job_adds` in `tools/e2e/tests/e2e/postgres_source/stale_senders.rs`.
- **Cost:** A copy, only in such schemas.
