# asyncpg was taken for JDBC

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of the check of revoked functions at binding, and of the fixes beside it.
- **How it showed:** With JDBC's three settings in `server_settings`, a range was `0A000`.
- **Cause:** [JDBC is known](bug-jdbc-values-change-type-at-the-fifth-run.md) by those settings. This was a regression, and was
  never released.
- **Fix:** A session that names a statement as asyncpg does is not JDBC's.
- **Test:** `asyncpg_is_not_taken_for_jdbc`, in
  [postgres_source/drivers/pools.rs](../crates/freshet/tests/e2e/postgres_source/drivers/pools.rs).
- **Cost:** With those settings and no statement cache, asyncpg names nothing, and still gets `0A000`.
