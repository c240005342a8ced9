# After SET ROLE, a monitoring role lost its login's sessions

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of the fixes to logins and sessions.
- **How it showed:** They showed `<insufficient privilege>`, and could not be ended.
- **Cause:** The fix for pools ignored `pg_read_all_stats` and `pg_signal_backend`.
- **Fix:** The first lets a role see them, and the second end them.
- **Test:** `a_role_that_was_set_lends_its_old_name_to_no_query_and_oversees_no_session_of_the_pool`, in [postgres_source/roles/in_force.rs](../../tools/e2e/tests/e2e/postgres_source/roles/in_force.rs).
- **Cost:** None.
