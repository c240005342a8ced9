# JDBC's keywords were denied to ordinary roles

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** a second independent model-run test of clients and connectors.
- **How it showed:** `getSQLKeywords` was `42501`.
- **Cause:** `pg_get_keywords()` is read as a mirrored table, which has no grant.
- **Fix:** It is checked as the function that it is.
- **Test:** `any_role_may_list_the_keywords`, in
  [postgres_source/drivers/sessions.rs](../../tools/e2e/tests/e2e/postgres_source/drivers/sessions.rs).
- **Cost:** None.
