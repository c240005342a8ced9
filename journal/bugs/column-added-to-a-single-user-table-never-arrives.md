# Rows and columns of a table from single-user mode never arrived

**Fixed.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of the fixes.
- **How it showed:** With `pgoutput`, no change of a table from `postgres --single` arrived, and `WAIT FOR LSN` succeeded. With the WAL and a polled catalog, its migrations were missed.
- **Cause:** Just after `initdb`, that mode gives out oids below 16384, and some forty places took those for PostgreSQL's own. PostgreSQL itself publishes no such table (`is_publishable_class`).
- **Fix:** Each connection asks where `initdb` left off, and every query of the catalog goes by that. A fixed bound of 12000 would have had each reading scan the information schema, and list 800 collations as the user's. Code that cannot ask takes any oid from 12000 on for a user's. With `pgoutput` such a table is set aside.
- **Test:** `single_user::pgoutput_sets_its_tables_aside`, `a_polled_catalog_follows_the_migrations_of_its_tables` and `its_views_functions_collations_and_extensions_are_the_databases_own`.
- **Cost:** One more round trip for each connection that reads the catalog.
