# JDBC and asyncpg never recovered from ADD COLUMN

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of clients and connectors.
- **How it showed:** A prepared `SELECT *` failed for as long as its connection lived.
- **Cause:** Drivers prepare again only if the error names the routine `RevalidateCachedQuery`.
- **Fix:** That error, and the one for a missing statement, name PostgreSQL's routines.
- **Test:** `asyncpgs_pool_resets_its_connections_and_outlasts_a_migration`, in [postgres_source/drivers/pools.rs](../../tools/e2e/tests/e2e/postgres_source/drivers/pools.rs).
- **Cost:** None.
