# Whether `EXPLAIN ANALYZE` is refused tells a role if a view hides many rows

**Open.**

- **Kind:** Security
- **Workaround:** Hide the rows with a policy.
- **Found by:** an independent model-run test of [the record of statements](count-of-reports-tells-of-hidden-rows.md).
- **How it showed:** Of two `security_barrier` views that show the same row, it is answered for one that hides one row, and refused for one that hides 8,999.
- **Cause:** A short query is refused beforehand only under a policy. With a view it runs, and is refused once it has become a report.
- **What a fix needs:** The short plan must know whether the reader may use the view's tables and functions directly, as a report does. It has not been tried.
  A test in `short_plans.rs` relies on the answer.
- **Test:** `explain_analyze_does_not_tell_of_rows_that_a_view_hides`, which is expected to fail.
- **Cost:** none, since nothing has changed.
