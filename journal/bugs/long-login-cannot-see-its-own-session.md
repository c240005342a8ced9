# A login of over 63 bytes could not see its own session

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of the fixes to logins and sessions.
- **How it showed:** It showed `<insufficient privilege>`.
- **Cause:** The name was cut after the session had been listed.
- **Fix:** It is cut before.
- **Test:** `a_name_that_postgresql_cuts_to_a_roles_is_that_role_and_oversees_no_other`, in [postgres_source/roles.rs](../../tools/e2e/tests/e2e/postgres_source/roles.rs).
- **Cost:** None.
