# A setting that a function had set was missing again after the call

**Fixed.**

- **Kind:** Security
- **Found by:** a model-run comparison of `d86555c7` with its source.
- **How it showed:** After a call of a function with `SET app.tenant` the source has `''`. A replica had NULL, for which a policy showed every tenant.
- **Cause:** Only a session's own `SET` made the name's placeholder.
- **Fix:** A function's clause makes it too. A `set_config` whose statement fails may still leave one where the source has none.
- **Test:** `a_setting_that_a_function_has_set_is_empty_and_not_missing`.
- **Cost:** A lock and a look-up for each such clause of a call.
