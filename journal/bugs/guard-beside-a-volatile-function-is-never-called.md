# A guard beside a volatile call was never called

**Fixed.**

- **Kind:** Security
- **Found by:** an independent model-run test of the fixes to functions.
- **How it showed:** A `WITH` query with a `STABLE` guard and a call of default volatility was `42501` on the source, and let all
  rows through.
- **Cause:** PostgreSQL materializes a query that has any call which is declared `VOLATILE`. Replicas went by whether results may
  differ.
- **Fix:** Both binders go by the declaration.
- **Test:** `a_guard_is_called_although_nothing_reads_its_result`.
- **Cost:** No condition that can fail moves into such a query.
