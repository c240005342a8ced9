# In a transaction, a statement fails if a migration comes between its Parse and its Execute

**Open.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of the fixes to logins and sessions.
- **How it showed:** asyncpg with no statement cache got "cached plan must not change result type" for 18 of 4,405 queries.
- **Cause:** On the source the Parse's lock holds the migration off. A replica lets go of the Parse's snapshot while it waits for its client.
- **What a fix needs:** A way to run the old plan on newer rows. Keeping the snapshot could miss commits that the client has seen meanwhile.
- **Test:** `a_statement_that_is_parsed_and_run_in_one_transaction_outlasts_a_migration`, in [postgres_source/drivers/pools.rs](../crates/freshet/tests/e2e/postgres_source/drivers/pools.rs).
- **Cost:** None.
