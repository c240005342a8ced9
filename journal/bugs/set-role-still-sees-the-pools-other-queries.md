# After SET ROLE, a tenant saw and ended the pool's other sessions

**Fixed.**

- **Kind:** Security
- **Found by:** an independent model-run test of rights, row security and exclusions.
- **How it showed:** `pg_stat_activity` showed another tenant's query, and `pg_terminate_backend` ended it. A `REVOKE` on that view was ignored, and `pg_settings` listed custom settings.
- **Cause:** Sessions were matched by the login's name alone, and the node's own views asked no grant.
- **Fix:** The current role must have the login's rights. Those views take the source's grants, and `pg_settings` lists no custom setting.
- **Test:** `a_role_that_was_set_lends_its_old_name_to_no_query_and_oversees_no_session_of_the_pool`, in [postgres_source/roles/in_force.rs](../../tools/e2e/tests/e2e/postgres_source/roles/in_force.rs).
- **Cost:** For a role that is no superuser, those views now wait for the mirror as other catalogs do.
