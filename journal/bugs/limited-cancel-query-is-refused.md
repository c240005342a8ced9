# `pg_cancel_backend` beneath an outer `LIMIT` was refused

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the fixes to functions.
- **How it showed:** `SELECT * FROM (SELECT pg_cancel_backend(pid) FROM …) s LIMIT 200`, as SQL editors write it, was `0A000`. So was
  `set_config` of a subquery under `LIMIT 1`.
- **Cause:** The call would have been made for rows that the limit drops, so it was refused unless the plan showed that there are none.
- **Fix:** The limit is applied beneath the call. With a sort, a join or a condition between the two it is still refused.
- **Test:** `a_call_that_acts_may_stand_beneath_a_limit`. `a_query_ends_the_sessions_that_it_counts` asserted that refusal. It now asserts
  that just one session ends, and the refusal of a sorted form.
- **Cost:** None.
