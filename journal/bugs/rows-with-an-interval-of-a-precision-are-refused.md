# Rows with an `interval(3)` were refused

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the fixes to functions.
- **How it showed:** `RETURNS SETOF` such a table was `0A000`.
- **Cause:** Any interval that might need fitting was refused.
- **Fix:** It is fitted, as in `AdjustIntervalForTypmod`.
- **Test:** `values_of_ordinary_types_pass_through_functions_and_views`.
- **Cost:** None.
