# A cast failed for rows that a `MATERIALIZED` query, `OFFSET 0` or `EXCEPT` had left out

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** An outer `answer::int > 5` gave `22P02` for a row that the subquery drops. PostgreSQL answers.
- **Cause:** The binder ignored `MATERIALIZED`, `OFFSET 0` became a limit that DataFusion removes, and `EXCEPT` a join that it moves conditions into.
- **Fix:** A fence wherever PostgreSQL has one, which only conditions that cannot fail pass. See [234](../234-fences.md).
- **Test:** `no_condition_that_can_fail_passes_one_of_postgresqls_fences`
  in `tools/e2e/tests/e2e/postgres_source/meaning/mod.rs`.
