# A page called its function for rows past its limit

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the fixes to functions, as `page-calls-its-function-for-rows-past-the-limit` and
  `limited-call-of-a-wrapper-ends-every-session`.
- **How it showed:** `WITH page AS (SELECT parse(raw) … ORDER BY … LIMIT 2)` failed for a later row. A wrapper of
  `pg_terminate_backend` there ended every session.
- **Cause:** The first form of [the hold](check-in-a-with-query-is-never-called.md) lay beneath the sort and the limit.
- **Fix:** Held columns are computed, and held, after both.
- **Test:** `a_guard_is_called_although_nothing_reads_its_result`.
- **Cost:** None.
