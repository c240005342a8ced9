# A policy on a whole row ignored an excluded column

**Fixed.** No release has it.

- **Kind:** Security
- **How it showed:** With `--exclude-columns password`, the policy `USING (to_jsonb(users) ->> 'password' IS NULL)` let through rows that the source hides.
- **Cause:** A replica's whole row has only the columns that it stores. That is what a client's own query should get, but a policy must mean what it does on the source.
- **Fix:** Beside a table with an excluded column, a whole row is refused in a policy, in a view beneath one, and in any function.
- **Test:** `a_policy_is_refused_that_could_rest_on_an_excluded_column` in `tools/e2e/tests/e2e/postgres_source/row_security.rs`.
