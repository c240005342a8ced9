# A function's `*` was refused for another table's excluded column

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the fixes to functions.
- **How it showed:** `SELECT o.* FROM orders o JOIN users u …` in a function was `0A000`, when only `users.password` is excluded.
- **Cause:** The check asked whether any table so far has an excluded column.
- **Fix:** It asks only of the columns that the star covers.
- **Test:** `a_function_may_use_the_star_of_a_table_that_has_no_excluded_column`, in
  [postgres_source/meaning/functions/everyday_forms.rs](../../tools/e2e/tests/e2e/postgres_source/meaning/functions/everyday_forms.rs).
- **Cost:** Such a statement is run as a report.
