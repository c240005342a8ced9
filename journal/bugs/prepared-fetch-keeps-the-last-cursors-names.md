# A prepared FETCH kept the column names of an earlier cursor

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of clients and connectors.
- **How it showed:** psycopg's debits added up to 0, and not 5,000.
- **Cause:** The columns were fixed at Parse, and only their types were checked later.
- **Fix:** The columns of a `FETCH` or an `EXECUTE` are taken at each Bind.
- **Test:** `a_prepared_fetch_has_the_columns_of_the_present_cursor`, in [postgres_source/drivers/pools.rs](../../tools/e2e/tests/e2e/postgres_source/drivers/pools.rs).
- **Cost:** None.
