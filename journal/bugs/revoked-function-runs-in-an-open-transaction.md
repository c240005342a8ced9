# A revoked function still ran in an open transaction

**Fixed.**

- **Kind:** Security
- **Found by:** an independent model-run test of rights, row security and exclusions.
- **How it showed:** A `SECURITY DEFINER` function gave its rows after `REVOKE EXECUTE`, and after it was replaced or made an invoker.
- **Cause:** A function's grants are part of its definition, which came from the snapshot.
- **Fix:** A function whose digest is no longer among the latest gives `40001`.
- **Test:** `an_open_snapshot_loses_what_each_change_takes_away`, in [postgres_source/roles/in_force.rs](../../tools/e2e/tests/e2e/postgres_source/roles/in_force.rs).
- **Cost:** More `40001` in transactions that span a migration.
