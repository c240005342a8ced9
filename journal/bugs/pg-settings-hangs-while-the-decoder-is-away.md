# `pg_settings` hung while the decoder was away

**Fixed.**

- **Kind:** Crashes and hangs
- **Found by:** an independent model-run test of the later fixes to rights and functions.
- **How it showed:** With the decoder paused just after a migration, `pg_settings` and `pg_stat_activity` waited until the
  statement's timeout.
- **Cause:** To check their grants, a replica waited for a mirror that covers the last migration.
- **Fix:** It takes the latest mirror that it has. The stream marks no grant on a catalog, so the wait proved nothing about those.
- **Test:** `a_nodes_own_views_answer_while_the_mirror_is_behind`, in
  [postgres_source/roles/plain_use.rs](../../tools/e2e/tests/e2e/postgres_source/roles/plain_use.rs).
- **Cost:** None. A replica that has never had a mirror still waits.
