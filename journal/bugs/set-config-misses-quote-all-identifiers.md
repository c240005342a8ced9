# A statement or cursor misses a change of `quote_all_identifiers`

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of clients.
- **How it showed:** `quote_ident` beside the `set_config` that turns it on gives no quotes. Nor does a `FETCH` after that `SET`.
- **Cause:** neither `syntax/set_config.rs` nor `session/watched.rs` knew that values depend on that setting.
- **Fix:** `set_config` and a function's `SET` clause share one list, `bears_on_answers`. A cursor is refused after a change of this setting, or of `lc_numeric` or
  `lc_monetary`, which `to_char` reads in the same way.
- **Test:** `a_statement_that_turns_quoting_on_follows_that_or_is_refused` and `a_cursor_is_refused_after_a_change_of_what_it_reads_and_only_then`.
- **Cost:** after such a change, a cursor with any call or cast is refused, even one that the setting has no bearing on.
