# The timeout for idle transactions ended a session that had only prepared a statement

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of clients and connectors.
- **How it showed:** asyncpg's connection was closed between `prepare()` and its first use.
- **Cause:** The implicit transaction between a Parse and its Sync counted as open.
- **Fix:** It counts only once it has a portal, or has run a statement. PostgreSQL spares those too until their Sync, but here that would let a stalled pipeline keep its locks.
- **Test:** `a_session_that_has_only_prepared_is_not_idle_in_a_transaction`, in [postgres_source/drivers/pools.rs](../../tools/e2e/tests/e2e/postgres_source/drivers/pools.rs).
- **Cost:** None.
