# A revoked built-in function closed queries that never call it

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the later fixes to rights and functions.
- **How it showed:** With `version` revoked, `api.version()` was `0A000`. So were a PL/pgSQL branch that is never taken, and
  `information_schema.columns` without `pg_get_expr`.
- **Cause:** The search of the text matched any name before a parenthesis.
- **Fix:** With [the check at binding](revoked-set-config-still-changes-the-tenant.md), only a real call counts. In the catalog's own views the denial is put off until the column is computed, since PostgreSQL drops unread columns before it checks.
- **Test:** `a_revoked_built_in_function_runs_only_for_those_who_keep_it`, in
  [postgres_source/roles/built_ins.rs](../../tools/e2e/tests/e2e/postgres_source/roles/built_ins.rs).
- **Cost:** Reading such a column of a view that has no rows gives no rows, where the source gives `42501`.
  [A user's view](unread-column-with-a-revoked-built-in-closes-its-view.md) is still closed by an unread column.
