# A user who needed no role read everything once a role had come and gone

**Fixed.**

- **Kind:** Security
- **Found by:** an independent model-run test of the fixes to logins and sessions.
- **How it showed:** After `DROP ROLE` and the loss of all data directories, she read a table with no grant.
- **Cause:** The fix that closed the default had dropped `roles.txt`.
- **Fix:** That file is kept again, for such users.
- **Test:** `the_credentials_refuse_it_when_every_data_directory_is_lost`, in [postgres_source/former_roles.rs](../../tools/e2e/tests/e2e/postgres_source/former_roles.rs).
- **Cost:** None.
