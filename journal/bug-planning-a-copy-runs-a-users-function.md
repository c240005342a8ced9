# To plan a copy's query, PostgreSQL runs a function in the table's index, and not always with its owner's rights

**Open.**

- **How it showed:** We found it while mending [its siblings](bug-source-user-runs-code-as-decoder.md). With `CREATE INDEX ON
  t ((id + f(1)))`, where `f` is `IMMUTABLE`, the copy's session called `f` as the decoder's user.
- **Cause:** The planner computes the constant parts of index expressions, predicates and extended statistics, and inlines
  SQL functions, for any reader of the table. No guard before the query can be sound: neither `CREATE INDEX` nor `CREATE OR
  REPLACE FUNCTION` waits for a reader's lock, and a function can undo `SET ROLE`. Likewise a cast that is made, or a type or
  schema that is renamed, after the copy's snapshot can change what a generated column's expression means.
- **Mended so far:** On a primary, for a superuser or a member of the table's owner, as any decoder with its own publication is. A table whose owner lacks our user's rights is read
  through a temporary `SECURITY DEFINER` procedure of that owner's, which plans the query and runs it to its end (`source/copy/as_owner.rs`). So such code has the rights that `ANALYZE`
  gives it, and no way back to ours. An owner who gives up its own right to read, or alters the procedure, has the table set aside.
- **What is left:** The procedure cannot be made on a standby, by a user that may only read the table, without the `TEMP` privilege unless by a superuser, without PL/pgSQL, or if an event trigger refuses it.
  It is not used for a table with forced row security, which is copied only with `--ignore-row-security`, or for one that is given away during its copy. Nor does it help a table whose owner has our
  user's rights, and whose index calls another role's function. `source check` names the roles that are then trusted.
- **What a fix needs:** There, a way to read without the planner. `COPY table TO` calls nothing. But it refuses a stored generated column, even on 18, and takes no `WHERE`, so one connection would read the whole table
  under one lock. To use it only for tables that have such an index, or to set those aside, stops no owner: while the planner waits for an index that `REINDEX` has locked, that transaction commits a
  `CREATE STATISTICS`, whose function is then called. `SHARE UPDATE EXCLUSIVE` would keep that out, but cannot be had in those places either.
- **Tried:** With index scans off, or `TABLESAMPLE`, it is still called. It undoes `SET SESSION AUTHORIZATION` too. A first form of the procedure used `OPEN`, and on 15
  a function closed that cursor during its planning, and declared another, which then ran as the superuser. It could also be called by any role.
- **Test:** `a_decoder_that_may_only_read_a_table_lends_its_rights_to_no_index` in `crates/freshet/tests/e2e/postgres_source/users_code.rs` is expected to fail, and so is
  `a_copy_has_no_part_of_an_indexs_expression_computed`, for another role's function in the index of a superuser's table.
  `an_indexs_expression_is_computed_only_with_the_rights_of_its_tables_owner` and the four after it pass. They let the function
  be called as the owner, and have it try four ways to other rights.
- **Cost:** Each connection of a copy, or of `freshet verify`, makes one temporary procedure for each such owner. Event triggers see that. The source stores each query's rows before it sends them.
  A table whose owner may not read it is set aside until that is granted, [with one exception](bug-owners-rights-stop-a-copy.md).
