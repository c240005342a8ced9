# `COPY` blamed the table for a missing schema

**Fixed.** It was what was left of [the same bug in DDL](ddl-blames-the-table-for-a-missing-schema.md). It was so at `f6fbb40` too.

- **Kind:** Wrong answers
- **How it showed:** `COPY nowhere.t FROM STDIN`, or `TO STDOUT`, got `42P01`. PostgreSQL gives `3F000`. The statement fails on both.
- **Cause:** `COPY` shared the error of queries, for which `42P01` is right.
- **Fix:** Once the table is not found, its schema is looked for. `COPY … FROM` asks the writers' catalog, as DDL does. `COPY … TO` also runs on replicas, and asks `pg_namespace`.
- **Test:** `copy_names_a_schema_that_does_not_exist` in `tools/e2e/tests/e2e/own_sql.rs`, and `copy_tells_an_empty_schema_of_the_source_from_a_missing_one` in `postgres_source/schemas.rs`.
- **Cost:** While a replica's catalog is being read from the source, a `COPY` of a missing table that names a schema gets `55006`, which says to try again.
