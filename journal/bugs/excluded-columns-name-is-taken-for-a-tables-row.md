# An excluded column's name was taken for the whole row of a table of that name

**Fixed.**

- **Kind:** Security
- **Found by:** a model-run test of `d86555c7`.
- **How it showed:** With `users.card` excluded, `count(card)` in a join with the table `card` counted that table's rows. A policy that called such a function showed a row which the source hides.
- **Cause:** A bare name that no column had fell back to a table's row, or to a function's value, without asking whether it may mean an excluded column.
- **Fix:** Those fallbacks ask, in both executors. `card.*` still means the row.
- **Test:** `the_name_of_an_excluded_column_never_means_a_whole_row` in `tools/e2e/tests/e2e/postgres_source/meaning/functions/excluded_columns.rs`.
- **Cost:** None.
