# The source's password went to an impostor in spite of `channel_binding=require`

**Fixed.**

- **Kind:** Security
- **How it showed:** A server with an unrelated certificate asked for the password in plain. libpq refused, and `source
  check` and the decoder sent it.
- **Cause:** The setting was parsed and never looked at.
- **Fix:** Logins use `SCRAM-SHA-256-PLUS` where the server offers it. With `require`, in the URL or `PGCHANNELBINDING`, any
  other request is refused before a password is sent, and so is a server that asks for none.
- **Test:** `a_url_that_requires_channel_binding_logs_in_by_no_other_way` in
  `tools/e2e/tests/e2e/postgres_source/refusals.rs`. Without the fix, the check logged in with a plain password.
- **Cost:** As with psql, a proxy that ends TLS with another certificate and passes SCRAM on needs `channel_binding=disable`.
- **Attack:** A second reader read the change, and ran its tests behind 14.19, 16.10, 17.6 and 19. Nothing came of it.
