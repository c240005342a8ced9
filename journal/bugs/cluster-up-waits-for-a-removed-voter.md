# `cluster up` waited for ever for a voter that had been removed

**Fixed.**

- **Kind:** Crashes and hangs
- **Found by:** an independent model-run test of the built-in primary.
- **How it showed:** After `voters remove` and `cluster down`, the same `cluster up` did not return.
- **Cause:** It started every voter of `cluster.json`, and waited for each to be ready.
- **Fix:** A voter that a ready leader does not list is stopped and left out.
- **Test:** `up_leaves_a_removed_voter_stopped` in `cluster.rs`.
