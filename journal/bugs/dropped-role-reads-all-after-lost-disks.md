# A dropped role's login read everything after two disks were lost in turn

**Fixed.**

- **Kind:** Security
- **How it showed:** The source dropped a role, the decoder lost its disk, and later a replica started empty. That replica let the
  role's login read every table. No release had it.
- **Cause:** The names of former roles travelled only from the active decoder to replicas.
- **Fix:** [All nodes exchange them](../231-remembering-dropped-roles.md), and replicas note them among the credentials.
- **Test:** `tools/e2e/tests/e2e/postgres_source/former_roles.rs`.
