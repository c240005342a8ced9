# `user remove` took a mistyped directory for a missing user

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of the fixes to logins and sessions.
- **How it showed:** It made the directory, and said that there is no such user.
- **Cause:** Taking the new lock makes the directory.
- **Fix:** The file must be readable first.
- **Test:** `changes_of_users_that_are_made_at_once_all_count`, in [security/commands.rs](../../tools/e2e/tests/e2e/security/commands.rs).
- **Cost:** None.
