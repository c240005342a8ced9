# The hint for a user with no role dropped that user's limits

**Fixed.**

- **Kind:** Security
- **Found by:** an independent model-run test of the fixes to logins and sessions.
- **How it showed:** The hinted `user set --without-role` gave a new password, and every table.
- **Cause:** `user set` replaces the whole user.
- **Fix:** The hint names `user allow-without-role`, which changes nothing else.
- **Test:** `with_credentials_a_user_needs_a_role_unless_the_operator_says_otherwise`, in [postgres_source/roles/logins.rs](../../tools/e2e/tests/e2e/postgres_source/roles/logins.rs).
- **Cost:** None.
