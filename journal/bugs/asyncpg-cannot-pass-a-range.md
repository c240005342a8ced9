# asyncpg could not pass a range

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of clients and connectors.
- **How it showed:** The driver raised `InternalClientError`.
- **Cause:** Its lookup of the type gave no subtype, and a range could not be read in binary.
- **Fix:** The lookup gives the subtype, and the six built-in ranges are read in binary.
- **Test:** `asyncpg_passes_a_range`, in [postgres_source/drivers/pools.rs](../../tools/e2e/tests/e2e/postgres_source/drivers/pools.rs).
- **Cost:** None.
