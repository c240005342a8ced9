# To plan a copy's query, PostgreSQL runs a function in the table's index, and not always with its owner's rights

**Open.** Only a race is left, where a table cannot be read as its owner, and it no longer wins a superuser's rights.

- **Kind:** Security
- **Workaround:** Give the decoder's user only the rights to replicate and read.
- **How it showed:** We found it while mending [its siblings](source-user-runs-code-as-decoder.md). With `CREATE INDEX ON
  t ((id + f(1)))`, where `f` is `IMMUTABLE`, the copy's session called `f` as the decoder's user.
- **Cause:** The planner computes the constant parts of index expressions, predicates and extended statistics, and inlines
  SQL functions, for any reader of the table. No guard before the query can be sound: neither `CREATE INDEX` nor `CREATE OR
  REPLACE FUNCTION` waits for a reader's lock, and a function can undo `SET ROLE`. Likewise a cast that is made, or a type or
  schema that is renamed, after the copy's snapshot can change what a generated column's expression means.
- **Mended so far:** On a primary, for a superuser or a member of the table's owner, as any decoder with its own publication is. A table whose owner lacks our user's rights is read
  through a temporary `SECURITY DEFINER` procedure of that owner's, which plans the query and runs it to its end (`source/copy/as_owner.rs`). So such code has the rights that `ANALYZE`
  gives it, and no way back to ours. An owner who gives up its own right to read, or alters the procedure, has the table set aside.
- **And elsewhere:** The procedure cannot be made on a standby, by a user that may only read the table, without the `TEMP` privilege unless by a superuser, without PL/pgSQL, or if an event trigger refuses it.
  It is not used for a table with forced row security, nor for one whose owner has our user's rights. There each reader looks at the latest catalog, at first and about once a second, and
  the table is set aside if planning would run a function of a role that lacks those rights (`source/copy/planned-code.sql`). That follows operators, [negators and casts](look-at-planned-code-misses-casts.md), defaults, parsed bodies and domains' checks.
  It lets pass what the planner does not call: a function of a column, unless it is SQL with a string for its body, which is inlined. And it lets pass one that is `SECURITY DEFINER`.
- **For a superuser:** A user that is one, or a member of one, does not query such a table at all (`copy/superuser.sql`). It is set aside, unless its owner can act as a superuser too,
  or may not use its schema and so can make no index. `a_superuser_sets_aside_a_table_that_it_cannot_read_as_its_owner` tests that. The owner of a function that a superuser's index names is still trusted between two looks.
- **What is left:** For any other user there, the owner of the table, or of a function or domain that its index names, can bring in code between that look and the query. So can one who is given a table during its copy.
  Nor does the catalog say what a function calls whose body is a string: one of a trusted role's is trusted with that too. `source check` names the roles that own such tables and functions.
- **What a fix needs:** A way to read without the planner. `COPY table TO` calls nothing. But it refuses a stored generated column, even on 18, which an owner can add. And it takes no `WHERE`, so one connection would read
  the whole table under one lock, and migrations would wait. That was not built. `SHARE UPDATE EXCLUSIVE` would keep new indexes and statistics out, but cannot be had in those places either.
- **Tried:** With index scans off, or `TABLESAMPLE`, it is still called. It undoes `SET SESSION AUTHORIZATION` too. A first form of the procedure used `OPEN`, and on 15
  a function closed that cursor during its planning, and declared another, which then ran as the superuser. It could also be called by any role.
- **Test:** `an_index_that_is_made_just_before_a_query_does_not_get_our_rights_either` in `tools/e2e/tests/e2e/postgres_source/users_code.rs` is expected to fail.
  `a_decoder_that_may_only_read_a_table_lends_its_rights_to_no_index` and the three after it pass. The first two were expected to fail, and wanted the table copied at once. They now want it set aside, and copied
  once the index or the function's owner has changed.
  `an_indexs_expression_is_computed_only_with_the_rights_of_its_tables_owner` and the four after it pass. They let the function
  be called as the owner, and have it try four ways to other rights.
- **Cost:** Each connection of a copy, or of `freshet verify`, makes one temporary procedure for each such owner. Event triggers see that. The source stores each query's rows before it sends them.
  A table whose owner may not read it is set aside until that is granted, [with one exception](owners-rights-stop-a-copy.md).
  Elsewhere, a harmless function can have its table set aside, such as an SQL wrapper of `unaccent`, until it is given to the decoder's user. A reader there makes three more round trips a second.
