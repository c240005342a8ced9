# A materialized query's guard was dropped unless it made the call itself

**Fixed.**

- **Kind:** Security
- **Found by:** an independent model-run test of the fixes to functions.
- **How it showed:** `MATERIALIZED (SELECT * FROM checked)` and `MATERIALIZED (SELECT 1 / count(*) …)` failed on the source, and
  let all rows through.
- **Cause:** Columns were held only for a call within that very query, or where it had no `FROM`.
- **Fix:** They are held whenever anything that the query computes can fail.
- **Test:** `a_guard_is_called_although_nothing_reads_its_result`.
- **Cost:** Such a query's unread columns are computed, as on the source.
