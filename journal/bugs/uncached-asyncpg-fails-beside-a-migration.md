# In a transaction, a statement failed if a migration came between its Parse and its Execute

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of the fixes to logins and sessions.
- **How it showed:** asyncpg with no statement cache got "cached plan must not change result type" for 18 of 4,405 queries.
- **Cause:** On the source the Parse's lock holds the migration off. A replica lets go of the Parse's snapshot while it waits for
  its client.
- **Fix:** Within the transaction that parsed it, the statement runs with its `*` spelled out as the client was told. Keeping the
  snapshot could miss commits that the client has seen meanwhile.
- **Test:** `a_statement_that_is_parsed_and_run_in_one_transaction_outlasts_a_migration`, in
  [postgres_source/drivers/pools.rs](../../tools/e2e/tests/e2e/postgres_source/drivers/pools.rs).
- **Cost:** It still fails if a column that it shows is dropped or retyped in that moment, or if it has several stars, or one
  whose columns share a name.
