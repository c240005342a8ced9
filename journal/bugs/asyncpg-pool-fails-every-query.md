# asyncpg's pool failed every query

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of clients and connectors.
- **How it showed:** Each ended in `0A000 UNLISTEN is not supported`.
- **Cause:** The pool's reset sends `UNLISTEN *`.
- **Fix:** It is accepted, as on a standby. No session listens, so it has nothing to do.
- **Test:** `asyncpgs_pool_resets_its_connections_and_outlasts_a_migration`, in [postgres_source/drivers/pools.rs](../../tools/e2e/tests/e2e/postgres_source/drivers/pools.rs).
- **Cost:** None.
