# A source that was given as keywords lost its `sslmode`

**Fixed.**

- **Kind:** Security
- **How it showed:** With `host=... sslmode=require`, `source check` logged in without TLS.
- **Cause:** `sslmode` was looked for only after a `?`, and then overwrote what the library had parsed.
- **Fix:** The string is parsed once, by libpq's two grammars. See [221](../221-connecting-as-libpq-does.md).
- **Test:** `each_sslmode_gives_the_tls_that_it_gives_psql` in
  `tools/e2e/tests/e2e/postgres_source/ways_to_connect`.
