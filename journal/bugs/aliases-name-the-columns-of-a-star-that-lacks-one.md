# With an excluded column, a subquery's aliases named the next column

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** a model-run test of `d86555c7`.
- **How it showed:** In `(SELECT * FROM users) q (a, b, c)`, `c` was the source's fourth column, since the third is excluded.
- **Cause:** A list of aliases was refused only on the table itself, and on a join.
- **Fix:** It is refused on a subquery and a `WITH` query too, if a star within may lack a column.
- **Test:** `aliases_do_not_name_by_place_the_columns_of_a_star_that_lacks_one` in `tools/e2e/tests/e2e/postgres_source/meaning/functions/rows_and_names.rs`.
- **Cost:** None.
