# A handler caught the conversion of its function's result

**Fixed.**

- **Kind:** Security
- **Found by:** a model-run comparison of `d86555c7` with its source.
- **How it showed:** `RETURN current_setting('app.tenant')` in a function that returns `int`, with `WHEN others THEN RETURN NULL`. For an empty
  setting the source fails. A replica gave NULL, for which a policy showed every tenant.
- **Cause:** The value was converted within the block. PostgreSQL does that after all blocks have ended.
- **Fix:** `Flow::Return` carries the value out of them.
- **Test:** `no_handler_catches_the_conversion_of_its_functions_result`.
- **Cost:** None.
