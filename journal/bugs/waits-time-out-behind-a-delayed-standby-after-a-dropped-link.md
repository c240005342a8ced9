# Behind a delayed standby whose primary the URL does not name, one dropped link makes waits time out for the length of the delay

**Open.**

- **Kind:** Crashes and hangs
- **Workaround:** Name the primary in the URL.
- **Found by:** an independent model-run test of [the fix for an unnamed primary's restore](wait-passes-behind-a-standby-of-an-unnamed-restored-primary.md), which caused it.
- **How it showed:** The standby had a `recovery_min_apply_delay` of 20 s, and its sender was ended once. It went on replaying, yet `WAIT FOR LSN '0/1'` timed out for 19 s. By docs/sql.md, waits time out only until it replays more.
- **Cause:** When a receiver ends, `State::take` in `walsender/standby_lag.rs` notes all that the standby has received. Waits pass only once replay is beyond that, since a restore of the primary looks the same until then.
- **What a fix needs:** A proof that the primary was not restored that takes no replay. It has not been tried. Meanwhile, name the primary in the decoder's URL too.
- **Test:** `a_wait_passes_once_a_delayed_standby_replays_more_after_a_dropped_link` in `postgres_source/standbys/waits.rs`, which is expected to fail.
- **Cost:** Waits fail, and no answer is wrong. The earlier fix stays, since its bug passed a wait for a write that the replica lacked, which is worse.
