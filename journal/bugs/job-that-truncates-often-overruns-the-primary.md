# A job that truncated a table often overran the primary's memory

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** an independent model-run test of the built-in primary.
- **How it showed:** After 15,000 batches the voter had peaked at 485 MiB, of 244.
- **Cause:** The transaction kept a whole definition for each step, for its savepoints.
- **Fix:** Steps that differ only in the table's id share one definition. Each still takes some tens of bytes.
- **Test:** `a_job_that_empties_a_wide_table_before_each_batch_fits_on_the_primary_and_the_replica` in `memory.rs`.
- **Cost:** After its second TRUNCATE of a table, a transaction copies the definition for each statement on it.
