# A spelled-out star read another column

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the check of revoked functions at binding, and of the fixes beside it.
- **How it showed:** A column was renamed, and another took its name, between a Parse and its Execute. The client got the new one.
- **Cause:** [The star](uncached-asyncpg-fails-beside-a-migration.md) was spelled out by names alone. This was a regression,
  and was never released.
- **Fix:** It is spelled out only if it has merely grown at its end.
- **Test:** `a_statement_that_is_parsed_and_run_in_one_transaction_outlasts_a_migration`, in
  [postgres_source/drivers/pools.rs](../../tools/e2e/tests/e2e/postgres_source/drivers/pools.rs).
- **Cost:** The star of a join still fails if any table but its last grows in that moment.
