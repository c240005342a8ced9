# SQLAlchemy on asyncpg could reflect no table with an index

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of clients and connectors.
- **How it showed:** `pg_index.indoption` was a string, and not a list.
- **Cause:** The catalog's vectors had no binary form, so they were described as `text`.
- **Fix:** `int2vector` and `oidvector` have theirs.
- **Test:** `asyncpg_reads_the_catalogs_vectors_as_lists`, in [postgres_source/drivers/pools.rs](../../tools/e2e/tests/e2e/postgres_source/drivers/pools.rs).
- **Cost:** None.
