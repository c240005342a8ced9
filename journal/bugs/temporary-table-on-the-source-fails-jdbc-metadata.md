# A temporary table on the source failed JDBC's metadata of all schemas

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of clients and connectors.
- **How it showed:** `getColumns` was `0A000`, and the table's index had no definition.
- **Cause:** The mirror had such a table's catalog rows, and not its definitions.
- **Fix:** It leaves out the rows of temporary relations and types.
- **Test:** `a_temporary_table_on_the_source_leaves_no_index_without_its_definition`, in
  [postgres_source/drivers/pools.rs](../../tools/e2e/tests/e2e/postgres_source/drivers/pools.rs).
- **Cost:** One more scan of a range of `pg_class` for each catalog that is read.
