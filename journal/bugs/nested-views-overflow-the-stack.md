# A SELECT from nested views overflowed the stack, and the replica aborted

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** Thirty views on the source each read the one before inside 150 nested `CASE`s. A SELECT from the
  last ended the replica.
- **Cause:** Each limit on an expression's depth started again in each view, and 32 views may be nested.
- **Fix:** The binder keeps one count of depth for the whole statement, through expressions, subqueries and views.
- **Test:** `deep_expressions_in_nested_views_are_answered_or_refused` in `tools/e2e/tests/e2e/runaways.rs`.
- **Cost:** A query of more than 1,000 levels in all is refused, though PostgreSQL may answer it.
- **Attack:** Views of nested `CASE`s, calls, casts and subqueries, up to the limit, overflowed no stack in a fully optimised
  build. Views that nest in `FROM` [took gigabytes to plan](planning-takes-all-memory.md), which is mended.
