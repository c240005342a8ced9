# A view's guard was never called

**Fixed.**

- **Kind:** Security
- **Found by:** an independent model-run test of rights and row security.
- **How it showed:** `WITH allowed AS (SELECT require_payroll()) SELECT staff.* FROM allowed, staff` was `42501` on the source,
  and gave all rows on the replica.
- **Cause:** Both executors dropped a subquery's unread columns, with their calls.
- **Fix:** A column with a call that is declared `VOLATILE` is held, as in `remove_unused_subquery_outputs`. So are all columns of
  a materialized query that calls a function of the source's, or has no `FROM`. A short plan does not merge such a subquery. A
  report gets a fence that reads those columns, and lets conditions on others pass. Taking every such function for random would
  have made reports or refusals of many short queries.
- **Test:** `a_guard_is_called_although_nothing_reads_its_result`.
- **Cost:** Those calls are now made, as on the source. A view with one is not merged into its reader, so an index no longer gives
  the reader's `ORDER BY`. Declaring the function `STABLE` restores that.
