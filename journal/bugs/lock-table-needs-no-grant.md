# `LOCK TABLE` needed no grant

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** a model-run comparison of `794afb5a` with its source.
- **How it showed:** The source gave `42501`. No row showed.
- **Cause:** The command was parsed and dropped.
- **Fix:** A role needs `SELECT` on the whole table, and the command needs a transaction block. A table that replicas lack passes, since `pg_dump` locks those too.
- **Test:** `a_lock_needs_a_grant_on_the_whole_table`.
- **Cost:** From PostgreSQL 16 a right to write is enough on the source, and not here.
