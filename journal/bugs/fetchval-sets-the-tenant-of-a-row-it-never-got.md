# A row that was never fetched set the tenant

**Fixed.**

- **Kind:** Security
- **Found by:** a second independent model-run test of clients and connectors. Also as `cursor-over-tenants-sets-the-last-one`.
- **How it showed:** asyncpg's `fetchval` of `SELECT set_config('app.tenant', org::text, true) FROM members …` gave tenant 1, and
  the next query read tenant 2's rows. So did a cursor over the tenants.
- **Cause:** A portal's query runs ahead, and the session applied the calls of all rows that had been computed.
- **Fix:** A query that stops at its limit is `0A000` if it has run ahead, unless every row has made the same calls. A call is not
  tied to its row, so those of the sent rows cannot be picked out.
- **Test:** `a_row_that_is_not_fetched_sets_no_tenant`, in
  [postgres_source/drivers/sessions.rs](../../tools/e2e/tests/e2e/postgres_source/drivers/sessions.rs).
- **Cost:** Such a query needs `LIMIT 1`, and such a job must set each tenant in a statement of its own.
