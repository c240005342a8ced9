# Behind a standby, `max_staleness` went by the wrong primary after a failover

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** An independent model-run test of histories, as the cases `max-staleness-passes-behind-a-standby-that-was-left-behind` and `max-staleness-refuses-for-ever-after-the-standbys-primary-changes`.
- **How it showed:** If the old primary ran on, a bound of 1 s passed 20 s after a commit on the new one. With `pgoutput` and a clean switchover, it refused for ever.
- **Cause:** Behind a standby nothing watched the other hosts for a promotion. The decoder kept asking the old primary where the WAL ends, or held the session's first timeline against the new one.
- **Fix:** A promotion of any other host ends the session, as it does behind a primary. The next begins once the standby has come to that timeline.
- **Test:** `max_staleness_fails_behind_a_standby_of_the_old_primary` and `max_staleness_passes_again_after_a_switchover_of_the_standbys_primary` in `tools/e2e/tests/e2e/postgres_source/standbys/freshness.rs`.
- **Cost:** One connection to each other host. After a promotion, a standby that lags is not read until it has replayed the switch.
