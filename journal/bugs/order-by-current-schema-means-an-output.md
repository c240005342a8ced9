# `ORDER BY current_schema` meant an output of that name

**Fixed.**

- **Kind:** Wrong answers

`SELECT id, -id AS current_schema FROM t ORDER BY current_schema, id` sorted by the second output. In PostgreSQL the bare word is
always the function, so the rows come in the order of `id`.

The parser takes `current_schema` and `current_role` for names, and both relational binders looked for a name among the outputs
first. Now both ask `is_bare_call` before that. The first fix mended only the binder of short queries, which hands this function
to reports, and its own test showed that.

The test is the last query of `e2e/postgres_source/meaning/names.sql`.
