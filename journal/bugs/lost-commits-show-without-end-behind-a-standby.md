# Behind a standby, replicas show without end the commits that its restored primary has lost

**Open.**

- **Kind:** Wrong answers
- **Workaround:** Set `max_staleness`, with the primary in the URL.
- **Found by:** an independent model-run test of the core.
- **How it showed:** The URL named both servers, and the standby was followed. The primary was restored. Long after `--max-source-silence` the replica still showed a lost row, as the standby did, and was ready. `max_staleness` refused.
- **Cause:** The decoder vouches by its probes of the standby alone. It sees that the primary is behind that, but only waits and bounds on staleness use this.
- **What a fix needs:** To hold the primary against what replicas show whenever it has restarted, and to stop vouching if it lacks any. A primary that is merely away must not stop replicas. It was found too late for that.
- **Test:** `a_commit_that_only_the_followed_standby_still_has_is_not_shown_for_ever` in `postgres_source/standbys/overwrites.rs` is expected to fail.
- **Cost:** None so far.
