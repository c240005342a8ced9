# A session's own settings could take only 8 kB

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of rights, row security and exclusions.
- **How it showed:** A list of 250 UUIDs for a policy was `54000`.
- **Cause:** Settings were outside every budget, so their limit was small.
- **Fix:** They may take 1 MiB, and count against the memory of sessions beyond 16 kB.
- **Test:** `a_tenants_setting_may_be_long`, in [postgres_source/drivers/pools.rs](../../tools/e2e/tests/e2e/postgres_source/drivers/pools.rs).
- **Cost:** None.
