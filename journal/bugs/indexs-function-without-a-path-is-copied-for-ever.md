# A table is copied for ever if a function in its index needs the search path

**Fixed.** By a refusal with its remedy.

- **Kind:** Crashes and hangs
- **How it showed:** With an index on `f(v)`, where `f` is `SELECT unaccent($1)` in SQL, the table was never readable. Replicas said that it had changed during the last copy, and to try
  again shortly. The decoder began one copy after another. `f6fbb40` does the same.
- **Cause:** The planner inlines `f` for any query of the table, under the `search_path` that the decoder has pinned, and does not find `unaccent`. Every missing object was taken for a migration.
- **Fix:** If a name is missed within a function, after the table has been found unchanged, the table is set aside. The remedy is `ALTER FUNCTION ... SET search_path`.
- **What was rejected:** To plan with the database's own path. Whoever can write to a schema in it would choose what the planner runs.
- **Test:** `a_table_whose_indexs_function_needs_the_search_path_is_set_aside_with_the_remedy` in `tools/e2e/tests/e2e/postgres_source/users_code.rs`.
- **Cost:** `source check` does not foresee it. A table that is read as its owner can be set aside for this reason, until its next write, if a type or a schema that its query names is renamed during its copy.
