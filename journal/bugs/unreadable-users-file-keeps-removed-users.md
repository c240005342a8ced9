# A node that could not read users.toml kept the sessions of removed users

**Fixed.**

- **Kind:** Security
- **Found by:** an independent model-run test of the operator's tools.
- **How it showed:** After a copy with mode 644, a removed user read new commits. `/health` said ready, and the log nothing.
- **Cause:** A failed reading was taken for a file that is being copied, with no limit in time.
- **Fix:** After 3 s of failed readings the node ends every session, logs why, and fails `/health` until it can read the file.
- **Test:** `a_node_that_cannot_read_its_users_ends_their_sessions_and_says_why`, in [security/commands.rs](../../tools/e2e/tests/e2e/security/commands.rs).
- **Cost:** Such a slip ends all sessions. A node with credentials reads the file four times a second even with no session.
