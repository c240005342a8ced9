# A function in `FROM` failed for arguments of two collations

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the fixes to functions.
- **How it showed:** A false `42P22`.
- **Cause:** Describing its result asked for the one collation at once.
- **Fix:** The conflict is an error only where the result's collation is needed.
- **Test:** `values_of_ordinary_types_pass_through_functions_and_views`.
- **Cost:** None.
