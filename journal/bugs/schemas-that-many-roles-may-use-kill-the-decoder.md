# Schemas that many roles may use killed the decoder

**Fixed.**

- **Kind:** Crashes and hangs
- **Found by:** an outside case on real processes.
- **How it showed:** It panicked after a migration had made 7,500 schemas for 1,000 roles.
- **Cause:** The users of all schemas were one row, which fitted in no run.
- **Fix:** [The value is cut into rows](../473-rights-of-any-size.md).
- **Test:** `schemas_that_many_roles_may_use_are_stored_whole` in `crates/types/src/rights/rows.rs`.
- **Cost:** None.
