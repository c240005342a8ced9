# A misspelt `--publication` took every table off the replicas

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** An independent model-run test of the operator's tools.
- **How it showed:** A running cluster was given a publication that did not exist. Its tables gave `42P01`, while every node was ready.
- **Cause:** The publication was checked only before a copy of all tables, which the physical WAL does not need for that change.
- **Fix:** A publication that the stream has not had is checked before the session begins.
- **Test:** `a_publication_that_does_not_exist_takes_no_table_off_the_replicas` in `tools/e2e/tests/e2e/postgres_source/beside_copies/commands.rs`.
- **Cost:** None.
