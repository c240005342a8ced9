# A view with a column like `sales_2024` was refused

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the fixes to functions.
- **How it showed:** `0A000` for its whole row.
- **Cause:** Any alias that ends in a number was taken for a made-up one.
- **Fix:** Its stem must be a name in the same text too.
- **Test:** `values_of_ordinary_types_pass_through_functions_and_views`.
- **Cost:** None.
