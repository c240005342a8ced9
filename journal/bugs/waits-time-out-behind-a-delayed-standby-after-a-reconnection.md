# Behind a delayed standby, waits timed out once the decoder had connected again

**Fixed.**

- **Kind:** Crashes and hangs
- **Found by:** an independent model-run test of [the fix of waits behind a standby](wait-passes-behind-a-standby-of-a-restored-primary.md), with which it came.
- **How it showed:** With `recovery_min_apply_delay = '10min'`, the decoder's connections to the primary were cut once. A wait for a commit that the replica had long shown timed out.
- **Cause:** The proof that the standby follows its primary ended with the connection. The next one needed the standby to replay the primary's present WAL.
- **Fix:** The decoder keeps the proof while both servers give the same start times, until the primary is seen on another timeline or behind its standby. Going by what the standby has received was rejected, since a restored primary's WAL is refused only in replay. [A restart](waits-time-out-behind-a-delayed-standby-after-a-restart.md) still ends the proof.
- **Test:** `a_wait_passes_behind_a_paused_standby_after_a_reconnection_to_the_primary` in `postgres_source/standbys/waits.rs`. The wait in `postgres_source/standby_source.rs` is on default settings again.
- **Cost:** One more query for each connection to the primary. A machine that is put back with its memory keeps its start time, so its restore is noticed only if the decoder sees it behind the standby.
