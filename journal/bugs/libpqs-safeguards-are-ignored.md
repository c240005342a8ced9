# A revoked certificate passed, and a service's `sslmode` was ignored

**Fixed.**

- **Kind:** Security
- **How it showed:** psql refused a server by `PGSSLCRL`, and another by the service in `PGSERVICE`. Freshet logged in
  to both.
- **Cause:** Only four of libpq's variables were read.
- **Fix:** Every parameter is gathered from the string, the service and the variables. One that guards a connection is
  obeyed, or refused by name. See [221](../221-connecting-as-libpq-does.md).
- **Test:** `a_servers_certificate_is_judged_as_psql_judges_it` in
  `tools/e2e/tests/e2e/postgres_source/ways_to_connect`.
