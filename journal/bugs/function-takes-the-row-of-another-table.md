# A function of one table's row takes the row of another table with the same columns

**Open.**

- **Kind:** Wrong answers
- **Found by:** A model-run comparison with PostgreSQL. It is in `794afb5a` too.
- **How it showed:** With only `badge(staff)` defined, `SELECT badge(guests) FROM guests` gave the function's result. PostgreSQL fails with `42883`. So does a table of the same name in another schema.
  Where each table has a function of that name, the call is refused.
- **Cause:** `Binder::whole_row` makes a row of the wanted type from any relation that has columns of its names and types. It never learns which table an alias stands for.
- **What a fix needs:** Both binders must tell it that table, and its ancestors, whose functions do take its rows. That has not been tried.
- **Test:** `a_function_of_one_tables_row_takes_no_row_of_another` in `tools/e2e/tests/e2e/postgres_source/rare_queries.rs`, which is expected to fail.
- **Cost:** None, since nothing has changed.
