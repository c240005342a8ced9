# Behind a delayed standby, waits time out for the length of the delay after a restart of the decoder or of either server

**Open.**

- **Kind:** Crashes and hangs
- **Found by:** reading, during [the fix for reconnections](waits-time-out-behind-a-delayed-standby-after-a-reconnection.md).
- **How it showed:** The standby's replay was paused, and its primary restarted. A wait for a position that the replica had long shown timed out.
- **Cause:** A restart may be a restore. The only proof that it was none is that the standby replays WAL from after it. A decoder holds that proof only in memory.
- **What a fix needs:** A proof that takes no replay, such as comparing the standby's last record with the primary's WAL. Meanwhile `max_source_silence = 0` has a wait ask nobody.
- **Test:** `a_wait_passes_behind_a_paused_standby_after_a_restart_of_the_primary` in `postgres_source/standbys/waits.rs`, which is expected to fail.
- **Cost:** None.
