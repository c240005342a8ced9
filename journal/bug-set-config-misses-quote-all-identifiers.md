# A statement or cursor misses a change of `quote_all_identifiers`

**Open.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of clients.
- **How it showed:** `quote_ident` beside the `set_config` that turns it on gives no quotes. Nor does a `FETCH` after that `SET`.
- **Cause:** by reading, neither `syntax/set_config.rs` nor `session/watched.rs` knows that values depend on that setting.
- **What a fix needs:** one list of such settings for both. It has not been tried.
- **Test:** `a_statement_that_turns_quoting_on_follows_that_or_is_refused` in `crates/freshet/tests/e2e/postgres_source/edges.rs`, which is expected to fail.
- **Cost:** none, since nothing has changed.
