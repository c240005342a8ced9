# The optional triggers miss `SET UNLOGGED` in a SQL procedure

**Open.**

- **Kind:** Harm to the source
- **Workaround:** Write the procedure in PL/pgSQL.
- **Found by:** an independent model-run test.
- **How it showed:** With `etc/withdraw-at-once.sql` installed, the procedure failed with `55000`. A name in `U&"…"` does the same.
- **Cause:** `note_tables` searches the statement and `PG_CONTEXT`, which has no text of a SQL function's statements.
- **A fix to try:** Search the bodies of the functions that the context names too.
- **Test:** `the_optional_triggers_see_a_migration_in_a_procedure` in `postgres_source/source_upkeep.rs`, which is expected to fail.
