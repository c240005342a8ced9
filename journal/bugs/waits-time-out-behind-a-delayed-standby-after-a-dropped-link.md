# Behind a delayed standby whose primary the URL does not name, one dropped link makes waits time out for the length of the delay

**Fixed.**

- **Kind:** Crashes and hangs
- **Found by:** an independent model-run test of [the fix for an unnamed primary's restore](wait-passes-behind-a-standby-of-an-unnamed-restored-primary.md), which caused it.
- **How it showed:** The standby had a `recovery_min_apply_delay` of 20 s, and its sender was ended once. It went on replaying, yet `WAIT FOR LSN '0/1'` timed out for 19 s. By docs/sql.md, waits time out only until it replays more.
- **Cause:** When a receiver ends, `State::take` in `walsender/standby_lag.rs` notes all that the standby has received. Waits pass only once replay is beyond that, since a restore of the primary looks the same until then.
- **Fix:** Such waits now [fail at once](wait-passes-behind-a-standby-of-an-unnamed-restored-primary.md), and say what to add.
- **Test:** `a_wait_is_refused_while_the_url_names_no_primary_unless_the_session_asks_nobody` in `postgres_source/standbys/waits.rs`.
- **Cost:** None besides.
