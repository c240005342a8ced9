# `sslmode=prefer` is accepted, and never tries TLS

**Fixed.**

- **Kind:** Security
- **How it showed:** With the same URL and a server that has TLS, psql used it, and none of the decoder's seven
  connections did.
- **Cause:** `crates/net/src/sql_client.rs` takes `prefer` for `disable`. It does the same with no `sslmode`.
- **Fix:** `prefer` asks for TLS, and goes on in plain if the server says no. With no `sslmode` there is still none, as
  the documents say.
- **Test:** `sslmode_prefer_uses_tls_where_the_source_has_it_or_is_refused` in
  `tools/e2e/tests/e2e/postgres_source/source_settings.rs`. Also `a_url_that_prefers_tls_has_it_if_the_server_does`, in
  `refusals.rs`, which could not log in without the fix.
- **Cost:** That of TLS, for those who ask for it.
- **Attack:** The fix locked out servers that had worked: those with only `hostnossl` rules, or no cipher of ours. As in
  libpq, `prefer` now tries again in plain. `it_does_without_if_the_servers_rules_or_ciphers_leave_no_other_way` failed
  before that.
  With `channel_binding=require` it dialled in plain too, though it sent no password. That now needs TLS, as a root
  certificate did already. `it_never_does_without_if_it_requires_channel_binding` failed before.
