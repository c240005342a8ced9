# A removed user's connections lived on

**Fixed.**

- **Kind:** Security
- **How it showed:** a pool that had logged in kept reading after `freshet user remove`.
- **Cause:** `users.toml` was read only at a login.
- **Fix:** a task holds each open session against the file four times a second. A new password ends no session, and nor
  does a file that cannot be read, as while it is being copied.
- **Test:** `the_sessions_of_a_user_who_is_removed_or_loses_rights_end` in
  `tools/e2e/tests/e2e/security/access.rs`.
