# A chain of correlated subqueries that begins with an outer row is `54001` from about its eighth step

**Open.**

- **Kind:** False errors and refusals
- **Found by:** An earlier model-run comparison with PostgreSQL.
- **How it showed:** The query has far fewer than 500 tables.
- **Cause:** Each step copies the plan of those before it.
- **What a fix needs:** Steps that use outer rows must be shared too. No fix has been tried yet.
- **Test:** `a_dozen_correlated_steps_are_within_the_limit_of_tables` in `tools/e2e/tests/e2e/postgres_source/forms/differences.rs`, which is
  expected to fail.
- **Cost:** None, since nothing has changed.
