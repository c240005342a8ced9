# A lone `OUT` parameter of a row type was its first field

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of functions, views and policies.
- **How it showed:** `(new)` for `new`, and a false `42703`.
- **Cause:** `OUT` parameters were paired with the result's fields.
- **Fix:** A lone one is the whole result.
- **Test:** `a_row_has_the_sources_fields`.
- **Cost:** None.
