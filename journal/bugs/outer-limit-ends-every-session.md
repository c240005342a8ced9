# An outer `LIMIT` ended every session

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the fixes to functions.
- **How it showed:** `SELECT * FROM (SELECT pg_terminate_backend(pid) …) ended LIMIT 1` gave one row, and ended four sessions.
- **Cause:** A report computes a subquery's rows many at a time.
- **Fix:** A limit that may drop rows for which such a call has been made is refused. So is `WITH TIES`.
- **Test:** `a_query_ends_the_sessions_that_it_counts`.
- **Cost:** The limit must stand in the query that makes the call.
