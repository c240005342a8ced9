# With `pgoutput`, what the sender lost beside a migration that left no trace stayed lost

**Fixed.**

- **Kind:** Lost data
- **Found by:** reading the rules for a stale sender, and then model-run tests of each form.
- **How it showed:** While the decoder was down, a column of a table's row type came and went, and a job added a column to that table and filled it: the new values were NULL. Or a table's file was swapped
  as pg_repack does it, beside a job that rolled back a savepoint and then altered the table: the job's updates never came. Or an index became the replica identity, and was dropped concurrently beside a purge: the deleted rows stayed.
- **Cause:** The sender's caches were stale, and the catalog kept no sign that a rule could go by. The first two keep the number of rows, so no count could tell.
- **Fix:** Each migrated table is [compared with the source](../820-comparing-migrated-tables.md), and a difference brings a new sender and a copy. A table that was altered while the decoder was away, or that loses a unique index as it is altered, is counted.
- **Test:** `tools/e2e/tests/e2e/postgres_source/compared_tables.rs`.
- **Cost:** One scan of each migrated table, on the source and on each replica. The wrong rows show until it has ended.
