# A row with a field of a domain could not be built

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the fixes to functions.
- **How it showed:** `(1, 'a@x')::contact` was `0A000`.
- **Cause:** The cast cannot check the domain, and so was refused.
- **Fix:** The field is checked when the row is assigned or returned, as in the last release. A row that is only cast is still not
  checked.
- **Test:** `values_of_ordinary_types_pass_through_functions_and_views`.
- **Cost:** None.
