# A row constructor's record had other field names

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of functions, views and policies.
- **How it showed:** The keys were `n` and `?column?`, and `it.f1` was `42703`.
- **Cause:** The row became a select list, and was named as one.
- **Fix:** Its fields are named `f1`, `f2` and so on.
- **Test:** `a_row_has_the_sources_fields`.
- **Cost:** None.
