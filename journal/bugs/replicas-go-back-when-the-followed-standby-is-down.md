# Replicas went back to a stale standby when the followed one was down

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** reading, in an independent model-run test of the fixes.
- **How it showed:** The URL named two standbys, which both had our slot. The second was cut off from its primary, and was copied once the first had stopped.
- **Cause:** [Taking a silent host for what it last was](replica-never-starts-while-one-of-two-standbys-is-down.md) had been applied to the check of the history too.
- **Fix:** That check again waits while any host is silent.
- **Test:** `standbys::slots::a_standby_that_lacks_commits_is_not_copied_while_the_followed_one_is_down`.
- **Cost:** None.
