# Certificates that were made as PostgreSQL's manual says were refused

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** One of version 1, one that was its own authority and one with only a common name all failed.
- **Cause:** rustls applies the web's rules.
- **Fix:** TLS to PostgreSQL is by OpenSSL, and names are matched as in libpq. See
  [221](../221-connecting-as-libpq-does.md).
- **Test:** `a_servers_certificate_is_judged_as_psql_judges_it` in
  `tools/e2e/tests/e2e/postgres_source/ways_to_connect`.
