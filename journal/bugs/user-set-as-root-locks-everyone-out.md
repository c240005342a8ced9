# `freshet user set`, run as root, locked everybody out

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of the operator's tools.
- **How it showed:** Every login failed, while `/health` said ready.
- **Cause:** The new file was root's, and private.
- **Fix:** When root replaces a file it keeps its owner, and a new one gets the directory's. A node that cannot read its users fails `/health`.
- **Test:** `the_files_keep_their_owner`, in [security/commands.rs](../../tools/e2e/tests/e2e/security/commands.rs).
- **Cost:** None.
