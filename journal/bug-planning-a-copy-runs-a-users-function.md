# To plan a copy's query, PostgreSQL runs a function in the table's index, with the decoder's rights

**Open.**

- **How it showed:** We found it while mending [its siblings](bug-source-user-runs-code-as-decoder.md). With `CREATE INDEX ON
  t ((id + f(1)))`, where `f` is `IMMUTABLE`, the copy's session calls `f`.
- **Cause:** The planner computes the constant parts of index expressions, predicates and extended statistics, and inlines
  SQL functions, for any reader of the table. No guard before the query can be sound: neither `CREATE INDEX` nor `CREATE OR
  REPLACE FUNCTION` waits for a reader's lock, and a function can undo `SET ROLE`. Likewise a cast that is made, or a type or
  schema that is renamed, after the copy's snapshot can change what a generated column's expression means.
- **What a fix needs:** Either no planner for any table whose owner lacks our user's rights, or a plan that is made once under `SHARE UPDATE EXCLUSIVE`, which keeps
  new indexes out, and is never made again. That lock takes more than `SELECT`, waits for a vacuum, and cannot be had on a standby.
- **Tried:** With index scans off, or `TABLESAMPLE`, it is still called. It undoes `SET SESSION AUTHORIZATION` too. To set
  aside tables that call a function on constants is no guard: an SQL function of a column hides the call, and looks like any
  ordinary one. One thing held: a cursor opened by a temporary `SECURITY DEFINER` function of the table's owner is planned
  as that owner. But it is DDL on the source for each reader, which an event trigger sees or refuses, a standby cannot do,
  and only a member of the owner may. So it was not taken.
- **Tried next, by hand:** `COPY table TO` calls nothing. But it refuses a stored generated column, even on 18, so an owner need only add one. It takes no `WHERE`
  either, so one connection would read the whole table under one lock. To use it only for tables that have such an index, or to set those aside, stops no owner: while the
  planner waits for an index that `REINDEX` has locked, that transaction commits a `CREATE STATISTICS`, whose function is then called. A check just before the query had found nothing.
- **Test:** `a_copy_has_no_part_of_an_indexs_expression_computed` in
  `crates/freshet/tests/e2e/postgres_source/users_code.rs`. It is expected to fail: the function is called.
- **Cost:** none. `source check` now names the roles that could do this, which mends nothing.
