# A function's `*` is refused for another table's excluded column

**Open.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the fixes to functions.
- **How it showed:** `SELECT o.* FROM orders o JOIN users u …` in a function is `0A000`, when only `users.password` is excluded.
- **Cause:** By reading: `check_star` asks of every table so far.
- **What a fix needs:** It should ask only of the tables that the star covers. Naming the columns avoids it.
- **Test:** `a_function_may_use_the_star_of_a_table_that_has_no_excluded_column`.
- **Cost:** A needless refusal.
