# A policy's function took another column for an excluded one, and showed hidden rows

**Fixed.**

- **Kind:** Security
- **How it showed:** With `users.ban` excluded, a policy whose function did `SELECT * INTO i, b FROM users` and asked `b IS NULL` let a banned user's rows through.
  So did `%ROWTYPE`, `FROM users u (a, b)`, and a row that was passed to another function: 12 of 14 forms. The list of aliases gave a client the wrong column too.
- **Cause:** A replica's table lacks the column, so later ones stand in other places, and its rows print otherwise. Only names and some whole rows were guarded.
- **Fix:** Beside an excluded column, a list of column aliases is refused anywhere. In a function so are `*` (but for a plain `EXISTS`) and, in PL/pgSQL, the table's row type.
  No function or view may pass such a row on. That also refuses a harmless `RETURNS SETOF users AS 'SELECT * FROM users'`: to allow it, the binder would have to know where each `*` ends up.
- **Test:** `no_policy_takes_another_column_for_an_excluded_one` in `tools/e2e/tests/e2e/postgres_source/unseen.rs`.
