# A pool's login could not prepare a statement before SET ROLE

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of rights, row security and exclusions.
- **How it showed:** Parse failed with `42501`.
- **Cause:** Grants were checked whenever a name was looked up.
- **Fix:** A statement that is denied is bound again for its signature alone, with only its schemas checked. No execution accepts that plan, so each binds it with its own rights.
- **Test:** `a_statement_is_prepared_with_no_grant_and_runs_only_with_one`, in [postgres_source/drivers/pools.rs](../../tools/e2e/tests/e2e/postgres_source/drivers/pools.rs).
- **Cost:** A denied statement is bound twice.
