# With credentials, a login that was no role read every table unless a list said otherwise

**Fixed.**

- **Kind:** Security
- **Found by:** an independent model-run test of the operator's tools.
- **How it showed:** A `roles.txt` with a byte order mark let its first user read everything. So did any dropped role once that file and all data directories were lost, and the packaged unit could not write the file.
- **Cause:** The default was open, and only a memory of past roles closed it.
- **Fix:** The default is closed: a user needs a role of its name unless `users.toml` says `without-role`. `roles.txt` now matters only for those, and is read past a byte order mark. Dropping that file was tried, and let such a user back in once a role had come and gone and all disks were lost.
- **Test:** `with_credentials_a_user_needs_a_role_unless_the_operator_says_otherwise`, in [postgres_source/roles/logins.rs](../../tools/e2e/tests/e2e/postgres_source/roles/logins.rs).
- **Cost:** Existing users that are no roles must be marked at the upgrade.
