# A kept call had a table's old columns

**Fixed.**

- **Kind:** Security
- **Found by:** an independent model-run test of the promises, as `function-keeps-a-columns-old-type` and
  `policys-function-swaps-columns-after-a-migration`.
- **How it showed:** After a migration of a table, a session's call of a function that returns its rows gave 1.23 for 1.2345, or
  two columns swapped. Through a policy's function, tenant 2 then read tenant 1's row.
- **Cause:** The call took the row's type from the table while it was planned, and a function's digest leaves a table's columns
  out.
- **Fix:** A plan's use of a function holds those tables' definitions, and checks them at each run.
- **Test:** `a_kept_call_follows_the_columns_of_the_table_whose_rows_it_returns`.
- **Cost:** One more lookup of each such table in each run.
