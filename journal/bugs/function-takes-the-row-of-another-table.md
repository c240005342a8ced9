# A function of one table's row took the row of another table with the same columns

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** a model-run comparison with PostgreSQL.
- **How it showed:** With only `badge(staff)` defined, `SELECT badge(guests) FROM guests` gave the function's result. PostgreSQL fails with `42883`.
- **Cause:** `Binder::whole_row` never learned which table an alias stands for.
- **Fix:** [It asks](row-without-a-key-reaches-a-function-as-null.md), and takes only that table, a descendant or a record. Any other is refused.
- **Test:** `a_function_of_one_tables_row_takes_no_row_of_another`.
- **Cost:** None.
