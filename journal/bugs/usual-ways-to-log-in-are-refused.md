# Client certificates, password files, services and sockets were refused

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** A source that demands a certificate could not be followed, and a new password needed a restart.
- **Cause:** None of them had been built.
- **Fix:** All are. Password files and certificates are read at each login. See [221](../221-connecting-as-libpq-does.md).
- **Test:** `passwords_and_client_certificates_log_in_as_they_do_for_psql` in
  `tools/e2e/tests/e2e/postgres_source/ways_to_connect`.
