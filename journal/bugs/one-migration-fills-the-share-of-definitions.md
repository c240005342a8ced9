# On Freshet's own primary, one transaction with hundreds of changes of definitions is refused for lack of memory

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of [the bound on definitions](table-definitions-overrun-the-primarys-memory.md), with which it came.
- **How it showed:** On an empty primary of 256 MB, a transaction's 283rd `ADD COLUMN` gave `53200`. So did its 954th `CREATE TABLE` and `DROP TABLE` of 41 columns.
- **Cause:** By reading, each step reserves the table's whole definition until the transaction ends, so the room for added columns grows with their square.
- **Fix:** A definition is freed once its transaction has replaced it and no savepoint lies between the two. The first attempt looked only when a table
  was defined, and failed for a driver that puts a savepoint around each statement. So `RELEASE` now tells the transaction too.
- **Test:** `one_migration_can_add_hundreds_of_columns_to_an_empty_primary` in `idle_memory.rs`.
- **Cost:** Each open savepoint still holds the definitions that it can bring back.
