# An unread call fails for a row that the source never reaches

**Open.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the fixes to functions.
- **How it showed:** `EXISTS (SELECT FROM parsed)` is `22P02` for a later row, where the view has a call of default volatility. So
  is a materialized query that is read with `LIMIT 1`, and a left join that PostgreSQL removes.
- **Cause:** In a report, [the hold](bug-check-in-a-with-query-is-never-called.md) is a filter over whole batches. It came with
  that fix, and is the lesser harm: without it, guards are never called.
- **What a fix needs:** In the second plan, a held failure should put its row in doubt, and be raised only if that row is used.
  That must not let a guard's failure go unseen. Declaring the function `STABLE` avoids the error.
- **Test:** `an_unread_call_does_not_fail_for_a_row_that_the_source_never_reaches`.
- **Cost:** A false error, and never a wrong row.
