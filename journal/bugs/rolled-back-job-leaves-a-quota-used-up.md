# A job that uses up a follower's quota to the last byte stops it, even once it is rolled back

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** under a quota not even a checkpoint fitted, and the aborted job's spool was never deleted.
- **Cause:** nothing is deleted until a checkpoint that does without it is durable.
- **Fix:** If a checkpoint does not fit, an aborted spool's index is renamed to `<xid>.aborted`, which takes no room, and
  then its chunks are deleted. Recovery takes a spool with that mark for aborted, whatever the checkpoint lists. An earlier
  attempt deleted the chunks with no mark, and was undone: simulator seeds 8301806 and 8305249 at `82128ea` showed a decoder
  that then took its own stream for damaged.
- **Test:** `a_replica_whose_quota_a_job_has_used_up_goes_on_once_the_job_is_rolled_back` and
  `a_crash_just_after_an_abort_has_freed_a_quota_is_not_taken_for_damage`, in `tools/e2e/tests/e2e/poor_machines.rs`.
  Without the fix the spool stayed.
- **Cost:** One more kind of file, which lasts until the next checkpoint.
