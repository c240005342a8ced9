# With `pgoutput`, a job lost its rows of a table that was published while the slot was made

**Fixed.**

- **Kind:** Lost data
- **Found by:** reading the rules for a stale sender, and then a model-run test.
- **How it showed:** A job began during the last wait of a new slot, and a table was then published. Later the job rolled back a savepoint and filled that table: 0 of 100 rows arrived.
- **Cause:** It is [the stale catalog after a rollback](rolled-back-savepoint-loses-a-jobs-later-rows.md). The migration came before the first reading of the catalog, so the table did not remember it.
- **Fix:** A table whose catalog rows or listing were written since the making of the slot began counts as migrated.
- **Test:** `a_job_keeps_its_rows_of_a_table_that_is_published_while_the_slot_is_made` in `tools/e2e/tests/e2e/postgres_source/stale_senders.rs`.
- **Cost:** Three round trips at each copy of all tables.
