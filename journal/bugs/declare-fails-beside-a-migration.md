# DECLARE failed beside a migration

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of the fixes to logins and sessions.
- **How it showed:** 15 of 40,909 first fetches gave "cached plan must not change result type".
- **Cause:** The query was planned in one snapshot, and opened in another.
- **Fix:** It is opened in the first.
- **Test:** `a_cursor_that_is_declared_beside_a_migration_can_be_fetched`, in [postgres_source/drivers/pools.rs](../../tools/e2e/tests/e2e/postgres_source/drivers/pools.rs).
- **Cost:** None.
