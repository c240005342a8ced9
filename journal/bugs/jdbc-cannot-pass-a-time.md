# JDBC could not pass a time

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of clients and connectors.
- **How it showed:** `setTime` sends `10:00:00+00`, which was `22007`.
- **Cause:** A time was read with no offset.
- **Fix:** An offset is checked and dropped, as in PostgreSQL.
- **Test:** `a_time_may_come_with_an_offset`, in [postgres_source/drivers/pools.rs](../../tools/e2e/tests/e2e/postgres_source/drivers/pools.rs).
- **Cost:** None.
