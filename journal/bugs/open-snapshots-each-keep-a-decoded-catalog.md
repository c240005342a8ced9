# Each open snapshot kept its own decoded catalog

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** an independent model-run test of memory under stress.
- **How it showed:** Idle transactions with DDL between them took a replica past its budget.
- **Cause:** Each decoded every definition for itself.
- **Fix:** A process keeps one decoded copy of each catalog row that is in use.
- **Test:** `open_snapshots_and_listings_share_the_definitions`, in [postgres_source/drivers/kept_definitions.rs](../../tools/e2e/tests/e2e/postgres_source/drivers/kept_definitions.rs).
- **Cost:** The first use of a table after DDL takes a lock, and hashes its row. Keeping whole rows as keys overran the budget beside a large enum.
