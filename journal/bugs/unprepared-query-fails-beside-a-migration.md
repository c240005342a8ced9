# A query that no client had prepared failed beside a migration

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of clients and connectors.
- **How it showed:** Parse, Bind and Execute in one packet gave "cached plan must not change result type".
- **Cause:** Parse and Execute took a snapshot each.
- **Fix:** If the result's type has changed, and the session has not waited for its client since the Parse, the query runs in the Parse's snapshot. The client had sent it by then, so that is fresh enough. A `DECLARE`, which failed likewise, runs in the snapshot that it was planned in.
- **Test:** `a_query_that_is_not_prepared_does_not_fail_beside_a_migration`, in [postgres_source/drivers/pools.rs](../../tools/e2e/tests/e2e/postgres_source/drivers/pools.rs).
- **Cost:** None.
