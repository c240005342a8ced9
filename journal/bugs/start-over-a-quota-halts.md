# A node that was started over its quota halted, where a running one waits for room

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** A replica that could make no file was killed and started. It ended at once with "the store failed … Disk quota
  exceeded". The quota was a simulated one.
- **Cause:** The store makes files as it opens. "No space left" there was taken for a full disk, but a quota for a failure of the store.
- **Fix:** Both count as a full disk, so the node waits and opens the store again.
- **Test:** `a_node_that_is_started_over_its_quota_goes_on_once_that_is_raised` in `tools/e2e/tests/e2e/poor_machines.rs`, with a
  replica and a primary. Without the fix the replica ended.
- **Cost:** none known.
- **Attack:** Lone primaries, voters, decoders and replicas, behind both kinds of source, were started over the simulated quota for 12 s: after a kill or a stop in the
  middle of a job, or on an empty disk. In all 11 stories the node waited, and the rows were right afterwards. A quota that refuses writes to existing files was not tried.
