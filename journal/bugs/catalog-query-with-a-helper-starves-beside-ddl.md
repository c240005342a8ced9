# A query of the catalog with a helper starved beside DDL

**Fixed.**

- **Kind:** Crashes and hangs
- **Found by:** an independent model-run test of the later fixes to rights and functions.
- **How it showed:** `SELECT pretty(relname) FROM pg_class` never answered while a table was dropped and made 50 times a second.
- **Cause:** Any function counted as a read of tables, and so needed a mirror as new as the snapshot.
- **Fix:** A function counts only if it is not `IMMUTABLE`, and has a `FROM` or may call another.
- **Test:** `a_query_of_the_catalog_with_a_helper_gets_its_turn_beside_migrations`, in
  [postgres_source/roles/plain_use.rs](../../tools/e2e/tests/e2e/postgres_source/roles/plain_use.rs).
- **Cost:** None.
