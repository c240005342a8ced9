# To read tables as their owners stopped copies that had worked

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** A table was set aside since its owner had no `USAGE` on its schema. On a source without PL/pgSQL, the first copy never ended.
- **Cause:** Every table whose owner lacks our user's rights was [read through a procedure of that owner's](planning-a-copy-runs-a-users-function.md).
- **Fix:** Such a table is read with our own rights if it has no user's function, operator or type in an index or in statistics, and no role that lacks our rights could add one or open the schema
  (`source/copy/is-read-as-owner.sql`). So is every table where there is no PL/pgSQL, and `source check` then names the owners. Besides, a connection now keeps 32 procedures at most: the
  server takes a lock on each to drop them, and thousands would fill its table of locks. That was not seen to happen.
- **Test:** `a_table_is_copied_though_its_owner_may_not_use_its_schema_unless_it_could_have_code_run` in `tools/e2e/tests/e2e/postgres_source/users_code.rs`, and the two after it.
- **Cost:** none. Any other table whose owner may not read it is still set aside, with the `GRANT` that mends that.
