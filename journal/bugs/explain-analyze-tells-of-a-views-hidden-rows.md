# Whether `EXPLAIN ANALYZE` was refused told a role if a view hides many rows

**Fixed.**

- **Kind:** Security
- **Found by:** an independent model-run test of [the record of statements](count-of-reports-tells-of-hidden-rows.md).
- **How it showed:** Of two `security_barrier` views that show the same row, it was answered for one that hides one row, and refused for one that
  hides 8,999.
- **Cause:** A short query was refused beforehand only under a policy. With a view it ran, and was refused once it had become a report.
- **Fix:** For a restricted role, a query with a view or a function is analysed as a report, which knows whether it uses another's rights. One that
  only looks up whole keys is still run by row.
- **Test:** `explain_analyze_does_not_tell_of_rows_that_a_view_hides`.
- **Cost:** Such a role is shown a report's plan, or refused, where the query itself would be short.
