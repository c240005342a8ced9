# `COPY` blames the table for a missing schema

**Open.** It is what is left of [the same bug in DDL](bug-ddl-blames-the-table-for-a-missing-schema.md). It was so at `f6fbb40` too.

- **How it shows:** `COPY nowhere.t FROM STDIN`, or `TO STDOUT`, gets `42P01`. PostgreSQL gives `3F000`. The statement fails on both.
- **Cause:** `COPY` shares the error of queries, for which `42P01` is right.
- **What a fix needs:** To look for the schema once the table is not found. DDL asks the writers' catalog for that, but `COPY … TO` also runs on replicas, where
  behind PostgreSQL only the mirror knows an empty schema. None has been tried.
- **Way around:** Take both codes to mean that there is no such table.
- **Test:** `copy_names_a_schema_that_does_not_exist` in `crates/freshet/tests/e2e/own_sql.rs` is expected to fail, in both directions.
- **Cost:** none, since nothing has changed.
