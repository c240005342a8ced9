# `r.*` in a function was taken for a table's columns, where `r` is a variable

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** a model-run test of `d86555c7`.
- **How it showed:** `RETURN QUERY SELECT r.*` failed with `42P01`. Under `#variable_conflict use_variable`, beside a table of that name, it gave the table's rows, and so did `json_agg(r)`.
- **Cause:** Only names in expressions were marked as variables, and the name before a star is none.
- **Fix:** Those names are marked too. In a select list the star stands for the variable's fields, by the precedence of `ExpandColumnRefStar`. As an argument, a name that a variable hides never means the table's row.
- **Test:** `the_star_of_a_variable_stands_for_its_fields` in `tools/e2e/tests/e2e/postgres_source/meaning/functions/rows_and_names.rs`.
- **Cost:** None.
