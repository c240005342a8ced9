# `SET UNLOGGED` and `SET EXPRESSION` fail on a followed table, unless a superuser has installed our triggers

**Open.**

- **Kind:** Harm to the source
- **Workaround:** Install `etc/withdraw-at-once.sql`, or read the physical WAL.
- **How it showed:** `ALTER TABLE … SET UNLOGGED` failed on the source. From PostgreSQL 18, so does `SET EXPRESSION` on a virtual column. Both succeed
  without Freshet.
- **Cause:** PostgreSQL refuses them on a table that a publication names.
- **Mended so far:** With `etc/withdraw-at-once.sql` both succeed. A trigger at a command's start is not told the table, so it finds the name in the statement's
  text, that of a function's `EXECUTE` included, and withdraws the table if it is the user's own. `source check` offers that, and `--read wal`.
- **What a fix needs:** For a source that has neither, there is none. The statement fails at once, so nothing outside its session can act in time. A publication
  can have a table without naming it only by `FOR ALL TABLES` or by its schema. Those take a superuser too, and make updates fail on every table that has no key.
- **Test:** `a_followed_table_can_be_made_unlogged` in `tools/e2e/tests/e2e/postgres_source/published_tables.rs`, marked as expected to fail, with `55000`.
  `with_them_a_table_can_be_made_unlogged_and_a_virtual_column_given_another_expression` beside it passes.
- **Cost:** with the triggers, each `ALTER TABLE` has its query's text searched, so 2,000 of them in one message took some 5 s longer, and that grows with the square.
  A table that such a text only mentions, as in a comment, is copied needlessly.
