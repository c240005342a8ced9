# The count of reports told a role how many rows a view or a function hides

**Fixed.**

- **Kind:** Security
- **Found by:** an independent model-run test of [the record of statements](../600-a-record-of-statements.md), which brought it.
- **How it showed:** A role asked a `security_barrier` view for two ranges of keys, and got no row of either. `pg_stat_statements` then said "it reads too many rows" of one.
- **Cause:** A short query that is given up went uncounted only under a policy. Views and functions hide rows too.
- **Fix:** It also goes uncounted if it names a view or one of the source's functions, unless nothing is hidden from the user.
- **Test:** `the_count_of_reports_does_not_tell_of_rows_that_a_view_or_a_function_hides`.
- **Cost:** Ordinary roles' slow queries of views have no `report_reason`, even where the view hides nothing.
