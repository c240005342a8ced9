# After SET ROLE, a renamed role kept its old name

**Fixed.**

- **Kind:** Security
- **Found by:** an independent model-run test of rights, row security and exclusions.
- **How it showed:** The session read the rows of the next role of that name.
- **Cause:** The name was fixed by `SET ROLE`, or by the login.
- **Fix:** Each statement checks both names against the rights in force, and is `28000` if one has changed.
- **Test:** `a_role_that_was_set_lends_its_old_name_to_no_query_and_oversees_no_session_of_the_pool`, in [postgres_source/roles/in_force.rs](../../tools/e2e/tests/e2e/postgres_source/roles/in_force.rs).
- **Cost:** Such a session must set its role again, where the source goes on under the new name.
