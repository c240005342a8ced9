# A subquery that the source's plan drops still needs its grants

**Open.**

- **Kind:** False errors and refusals
- **Found by:** [a comparison of rights with the source](../333-rights-in-commit-order.md).
- **How it showed:** `WHERE false AND EXISTS (SELECT amount FROM wages)` is `42501` for a role that may not read `amount`. The source gives no rows.
- **Cause:** replicas check grants as they bind a query, and PostgreSQL after it has folded constants.
- **What a fix needs:** checking only what PostgreSQL's plan keeps. A mistake there would leak, so it has not been tried.
- **Test:** `a_subquery_that_the_sources_plan_drops_needs_no_grant` in `tools/e2e/tests/e2e/postgres_source/edges.rs`, which is expected to fail.
- **Cost:** none, since nothing has changed.
