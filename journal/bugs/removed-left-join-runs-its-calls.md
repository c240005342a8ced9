# A `VOLATILE` call can fail in a left join that PostgreSQL removes

**Open.**

- **Kind:** False errors and refusals
- **Found by:** an independent model-run test of the fixes to functions, as the third form of
  [`unread-column-now-fails-for-rows-never-reached`](unread-column-now-fails-for-rows-never-reached.md).
- **How it showed:** A query that reads no column of a left-joined, grouped subquery fails for that subquery's call.
- **Cause:** Such a call is held. PostgreSQL would make it too, but first removes a left join that is unread and has at most one match.
- **What a fix needs:** `join_is_removable`, exactly: removing more would drop guards. That has not been tried. Declaring the function
  `STABLE` avoids the error.
- **Test:** `a_left_join_that_the_source_removes_makes_no_call`, which is expected to fail.
- **Cost:** A false error, and never a wrong row.
