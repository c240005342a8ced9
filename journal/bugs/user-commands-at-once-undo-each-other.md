# `freshet user` commands that ran at once undid each other

**Fixed.**

- **Kind:** Security
- **Found by:** an independent model-run test of the operator's tools.
- **How it showed:** All exited 0, but new users were missing and a removed one was back.
- **Cause:** Each read, changed and wrote the file with no lock.
- **Fix:** `user` and `certify` hold a lock on the directory from their reading to their writing.
- **Test:** `changes_of_users_that_are_made_at_once_all_count`, in [security/commands.rs](../../tools/e2e/tests/e2e/security/commands.rs).
- **Cost:** None.
