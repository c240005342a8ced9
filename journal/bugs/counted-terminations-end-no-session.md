# Counting `pg_terminate_backend` ended no session

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of clients and tools.
- **How it showed:** `WITH ended AS (SELECT pg_terminate_backend(pid) …) SELECT count(*) FROM ended` said 3, and all three lived
  on.
- **Cause:** The unread column was dropped.
- **Fix:** It is [held](check-in-a-with-query-is-never-called.md).
- **Test:** `a_query_ends_the_sessions_that_it_counts`.
- **Cost:** None.
