# On Freshet's own primary, one transaction with hundreds of changes of definitions is refused for lack of memory

**Open.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of [the bound on definitions](bug-table-definitions-overrun-the-primarys-memory.md), with which it came.
- **How it showed:** On an empty primary of 256 MB, a transaction's 283rd `ADD COLUMN` gave `53200`. So did its 954th `CREATE TABLE` and `DROP TABLE` of 41 columns.
- **Cause:** By reading, each step reserves the table's whole definition until the transaction ends, so the room for added columns grows with their square.
- **What a fix needs:** To free, and no longer count, a definition that the same transaction has replaced and that no savepoint needs. Meanwhile commit such a migration in parts.
- **Test:** `one_migration_can_add_hundreds_of_columns_to_an_empty_primary` in `idle_memory.rs`, which is expected to fail.
- **Cost:** None.
