# Behind PgBouncer, a tenant got another tenant's schema

**Fixed.**

- **Kind:** Security
- **Found by:** a second independent model-run test of clients and connectors.
- **How it showed:** Two clients each set `search_path`, through PgBouncer in transaction mode, with PostgreSQL 18. On a replica
  both read the second one's rows.
- **Cause:** PgBouncer keeps a client's setting only if the server reports it. PostgreSQL 18 reports `search_path`, and replicas
  did not.
- **Fix:** They do if their source is 18 or later.
- **Test:** `a_pooler_is_told_of_the_search_path_from_postgresql_18_on`, in
  [postgres_source/drivers/sessions.rs](../../tools/e2e/tests/e2e/postgres_source/drivers/sessions.rs).
- **Cost:** None.
