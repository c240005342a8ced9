# psycopg failed to close a named cursor that had run no query

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of clients and connectors.
- **How it showed:** Leaving the block raised `0A000`, and failed the transaction.
- **Cause:** The driver looks in `pg_cursors`, which replicas lacked.
- **Fix:** That view lists the session's named portals.
- **Test:** `a_named_cursor_is_listed_while_it_is_open`, in [postgres_source/drivers/pools.rs](../../tools/e2e/tests/e2e/postgres_source/drivers/pools.rs).
- **Cost:** None.
