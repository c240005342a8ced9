# An open snapshot went on reading a revoked catalog

**Fixed.**

- **Kind:** Security
- **Found by:** an independent model-run test of the later fixes to rights and functions.
- **How it showed:** In `REPEATABLE READ`, `pg_stat_activity` and `pg_proc` still answered after `REVOKE SELECT`.
- **Cause:** The grants on catalogs came from the snapshot's mirror.
- **Fix:** They come from the node's latest mirror. So do the answers of `has_table_privilege`, which had kept the old mirror
  unless the stream had marked a migration.
- **Test:** `an_open_snapshot_loses_a_revoked_catalog`, in
  [postgres_source/roles/in_force.rs](../../tools/e2e/tests/e2e/postgres_source/roles/in_force.rs).
- **Cost:** None.
