# A subquery that was repeated as a key was not taken for it

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** An independent model-run test of SQL's answers.
- **How it showed:** It was `42803` in `GROUP BY`, and `42P10` in the `ORDER BY` of a `DISTINCT`.
- **Cause:** No two subqueries are bound alike.
- **Fix:** A key with a subquery means the output that has the same syntax. One that is only a part of an output is still not found.
- **Test:** `a_subquery_that_is_repeated_as_a_key_is_that_key` in `tools/e2e/tests/e2e/postgres_source/forms/scopes.rs`.
- **Cost:** None that was measured.
