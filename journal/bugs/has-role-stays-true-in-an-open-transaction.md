# pg_has_role stayed true in an open transaction

**Fixed.**

- **Kind:** Security
- **Found by:** an independent model-run test of rights, row security and exclusions.
- **How it showed:** A policy that asked it showed rows after the `REVOKE`. So did `has_table_privilege`.
- **Cause:** Those functions read the snapshot's mirror.
- **Fix:** `pg_has_role` and `row_security_active` ask the same rights as a lookup of a table does. The others wait for the latest mirror if the catalog has changed since the snapshot.
- **Test:** `an_open_snapshot_loses_what_each_change_takes_away`, in [postgres_source/roles/in_force.rs](../../tools/e2e/tests/e2e/postgres_source/roles/in_force.rs).
- **Cost:** After a migration such a call can wait for the mirror, and is `40001` after 10 s.
