# A temporary table on the source fails JDBC's metadata of all schemas

**Open.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of clients and connectors.
- **How it showed:** `getColumns` was `0A000`, and the table's index had no definition.
- **Cause:** The mirror has such a table's catalog rows, and not its definitions.
- **What a fix needs:** The mirror must leave out the rows of temporary relations.
- **Test:** `a_temporary_table_on_the_source_leaves_no_index_without_its_definition`, in [postgres_source/drivers/pools.rs](../crates/freshet/tests/e2e/postgres_source/drivers/pools.rs).
- **Cost:** None.
