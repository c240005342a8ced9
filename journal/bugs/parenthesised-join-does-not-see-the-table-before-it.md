# A function in a parenthesised join did not see the table before it

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** An independent model-run test of SQL's answers.
- **How it showed:** `posts p LEFT JOIN (unnest(p.tag_ids) t JOIN …)` was `42P01`. In a subquery it took the outer query's column.
- **Cause:** `is_lateral` did not look into parentheses.
- **Fix:** It does. Only the lateral parts within see the earlier tables.
- **Test:** `a_function_in_a_parenthesised_join_sees_the_tables_before_it` in `tools/e2e/tests/e2e/postgres_source/forms/scopes.rs`.
- **Cost:** None that was measured.
