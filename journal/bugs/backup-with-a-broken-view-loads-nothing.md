# A backup with a broken view succeeded, and loaded nothing

**Fixed.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of the operator's tools.
- **How it showed:** A view had `pg_total_relation_size('staging')`, and that table was dropped. The backup exited 0, and psql 3.
- **Cause:** A view that failed was taken to agree with a query that failed. Mending that was not enough, since such a literal is looked up only when the query runs.
- **Fix:** A view that cannot be prepared is saved as a comment. One with a literal that may be a name is also run for one row.
- **Test:** `a_view_that_is_broken_or_has_no_exact_query_is_named_and_costs_no_table` in `backup.rs`.
- **Cost:** The backup runs those views as far as their first row.
