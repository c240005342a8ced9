# A job that truncated a table often overran a replica's memory

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** an independent model-run test of the built-in primary.
- **How it showed:** With 10,000 batches the replica peaked at 528 MiB, of 153.
- **Cause:** The indexer and the status decoded every open version of the table's definition at once.
- **Fix:** They decode the newest four, and the one that shows. The key is read again until the job ends, which covers rollbacks.
- **Test:** `a_job_that_empties_a_wide_table_before_each_batch_fits_on_the_primary_and_the_replica` in `memory.rs`.
- **Cost:** None.
