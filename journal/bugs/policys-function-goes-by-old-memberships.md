# A policy's function went by memberships older than the rows

**Fixed.**

- **Kind:** Security
- **Found by:** an independent model-run test of rights, row security and exclusions.
- **How it showed:** A row that was committed with a `REVOKE` showed to the role that had lost the right.
- **Cause:** A statement that reads no table may take an older mirror, and a function's own query looked like one.
- **Fix:** `pg_has_role` and the `has_…_privilege` functions take memberships from the stream. With only the first, the test still showed a private row once under `pgoutput`. Within a function, and in a statement that calls one, the mirror must be as new as the snapshot.
- **Test:** `a_policys_function_goes_by_the_rights_of_the_rows_own_commit`, in [postgres_source/roles/in_force.rs](../../tools/e2e/tests/e2e/postgres_source/roles/in_force.rs).
- **Cost:** Under unceasing DDL, a function that reads the catalog can get `55006`.
