# A table whose rows an unknown extension keeps was shown with only its heap's

**Fixed** in part. What is left [has no test](../../docs/known-issues.md#without-a-test).

- **Kind:** Wrong answers
- **Found by:** a model-run review of the limits that the journal states.
- **How it showed:** A planner's hook answered queries of one table from another. The replica showed none of its rows, and only `freshet verify` told.
- **Cause:** [The check of a table's plan](../470-tables-whose-rows-lie-elsewhere.md) was made only by `verify`.
- **Fix:** In a database with any extension, each copy begins with it, and a table whose plan reads another relation is set aside. A custom scan alone is let pass there, since accelerators of plain tables have those, and nothing could bring such a table back.
- **What is left:** An extension that takes a table over after its copy, or keeps its rows in no relation. To plan every table again whenever the catalog changes would cost a round trip for each table at each migration, and nothing says which change is the extension's.
- **Test:** `it_is_set_aside_if_the_extension_keeps_its_rows_as_its_copy_begins` in `postgres_source/verify.rs`.
- **Cost:** One more round trip for each table that is copied.
