# asyncpg took no codec, and SQLAlchemy could not connect through it

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of clients and connectors.
- **How it showed:** `set_type_codec` failed with "non-scalar type".
- **Cause:** `pg_type.typtype` is sent as `text`, and the driver compares it with a byte.
- **Fix:** Its two lookups joined those that are answered with the catalog's true types. Other queries still get `"char"` as `text`, as the manual says.
- **Test:** `asyncpg_takes_a_codec`, in [postgres_source/drivers/pools.rs](../../tools/e2e/tests/e2e/postgres_source/drivers/pools.rs).
- **Cost:** None.
