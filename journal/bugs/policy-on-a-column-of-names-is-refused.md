# A policy that compares a column of the type `name` was refused

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of SQL's answers.
- **How it showed:** `USING (who = current_user)` closed its table with `0A000`.
- **Cause:** Such a column was opaque.
- **Fix:** Comparisons and built-in functions take it as text, with its collation. Sorting and grouping by it are still refused.
- **Test:** `a_policy_may_compare_a_column_of_names`.
- **Cost:** None.
