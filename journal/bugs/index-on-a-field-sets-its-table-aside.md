# A harmless index on a function of a JSON field sets its table aside

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** In an attack on [the look at what planning would run](planning-a-copy-runs-a-users-function.md), with which it came. For a decoder that may only read a table, an index on
  `day_of(data ->> 'created')` or `fold(first || last)` had that table set aside, though the planner calls no such PL/pgSQL function.
- **Cause:** Only a column, or a built-in function of that alone, was known never to become a constant.
- **Fix:** So is a column within up to two built-in functions or operators, whose further arguments are columns, or integers, texts and arrays of text that are not NULL.
  Other constants do not count: PostgreSQL 17 can turn `id <@ 'empty'::int4range` into `false`.
- **Test:** `but_not_one_with_an_index_on_a_function_of_a_field_or_of_two_columns` in `tools/e2e/tests/e2e/postgres_source/users_code.rs`. The test before it has the forms with a NULL.
- **Cost:** None. Other harmless forms, such as `fold(coalesce(note, ''))`, still have their table set aside there, until the function is given to the decoder's user.
