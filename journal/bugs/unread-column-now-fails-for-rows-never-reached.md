# An unread call or cast failed for a row that the source never reaches

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** two independent model-run tests of the fixes to functions, the second as `shared-with-query-fails-for-an-unread-cast`.
- **How it showed:** `EXISTS (SELECT FROM parsed)` was `22P02` for a later row, where the view has a call of default volatility. So was a
  materialized or shared `WITH` query that is read with `LIMIT 1`.
- **Cause:** In a report, [the hold](check-in-a-with-query-is-never-called.md) is a filter over whole batches, and no limit passed it.
- **Fix:** A limit is copied beneath the holds that it stands on, and an `EXISTS` that stands alone has one. A condition that stays between
  the two still meets whole batches, as [any condition may](../../docs/sql.md#where-reports-differ-from-postgresql).
  The case's third form, [a left join that PostgreSQL removes](removed-left-join-runs-its-calls.md), is still open.
- **Test:** `an_unread_call_does_not_fail_for_a_row_that_the_source_never_reaches`.
- **Cost:** One more rule walks a report's plan.
