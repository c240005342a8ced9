# `SET session.user_id` was a syntax error

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** a model-run comparison of `d86555c7` with its source.
- **How it showed:** So was any name that begins with `local`, `schema` or `transaction`.
- **Cause:** Those words were taken for keywords with no look ahead.
- **Fix:** A word before a dot is a name.
- **Test:** `a_setting_that_a_function_has_set_is_empty_and_not_missing`.
- **Cost:** None.
