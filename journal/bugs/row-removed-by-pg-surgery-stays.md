# A row that `pg_surgery` had removed stayed

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the physical WAL.
- **How it showed:** The replica kept a row after `heap_force_kill`.
- **Cause:** The change is logged only as a page's image, and images were passed over.
- **Fix:** An image of a page with rows, in a file that a table already has, has that table copied. A vacuum's images of
  empty pages and of maps do not count. `pgoutput` is told nothing of such a change, so there the operator must have the
  table copied.
- **Test:** `wal::loads::a_row_that_pg_surgery_removes_is_gone`.
- **Cost:** One copy of the table.
