# A function in SQL was given a row without its excluded column

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** a model-run test of `d86555c7`.
- **How it showed:** `WHERE is_complete(u)`, whose body is `u IS NOT NULL`, gave a row that the source leaves out. `md5(u::text)` gave another digest.
- **Cause:** Such a row was refused only in PL/pgSQL, and where the source's own text made the call.
- **Fix:** The call is refused unless the body does nothing with that parameter but take fields by their names.
- **Test:** `a_function_may_take_only_named_fields_of_a_row_that_lacks_a_column` in `tools/e2e/tests/e2e/postgres_source/meaning/functions/excluded_columns.rs`.
- **Cost:** One more parse of the body when such a call is bound.
