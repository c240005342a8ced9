# asyncpg was taken for JDBC

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of the fixes for drivers.
- **How it showed:** With JDBC's three settings in `server_settings`, a range was `0A000`.
- **Cause:** [JDBC](jdbc-values-change-type-at-the-fifth-run.md) was guessed from those settings. This was a regression, and
  was never released.
- **Fix:** The guess is taken back. Telling asyncpg by the names of its statements was tried, but without a cache it names none.
- **Test:** `asyncpg_is_not_taken_for_jdbc`, in
  [postgres_source/drivers/pools.rs](../../tools/e2e/tests/e2e/postgres_source/drivers/pools.rs).
- **Cost:** JDBC's own bug is open again for an application that changes its name.
