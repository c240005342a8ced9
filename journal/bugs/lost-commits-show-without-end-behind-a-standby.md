# Behind a standby, replicas show without end the commits that its restored primary has lost

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the core.
- **How it showed:** The URL named both servers, and the standby was followed. The primary was restored. Long after `--max-source-silence` the replica still showed a lost row, as the standby did, and was ready. `max_staleness` refused.
- **Cause:** The decoder vouches by its probes of the standby alone. It sees that the primary is behind that, but only waits and bounds on staleness use this.
- **Fix:** While the standby is not seen to replay its primary's present WAL, that primary is held against what replicas show. A loss withdraws the stream, and no session follows the standby. With no proof after a restart, the decoder stops vouching. See [who confirms a wait](../451-who-confirms-a-wait.md).
- **Test:** `a_commit_that_only_the_followed_standby_still_has_is_not_shown_for_ever` in `postgres_source/standbys/overwrites.rs`.
- **Cost:** A few logins to the primary at each session's start, and every four seconds while the standby has not caught up with it. Lost commits show for about four seconds.
