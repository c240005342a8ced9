# A replica that started behind a lagging standby answered without earlier commits

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** An independent model-run test of histories, disks and copies.
- **How it showed:** It started 3 s after a commit on the primary, which the URL named, and answered without it.
- **Cause:** It asked only how far the standby had come.
- **Fix:** It waits for the primary's position, unless every host of the URL says that it is a standby. An idle primary that cannot be asked gives no proof, so a URL with only standbys still takes the standby for the source.
- **Test:** `a_replica_that_starts_behind_a_standby_waits_for_the_primarys_commits` in `tools/e2e/tests/e2e/postgres_source/standbys/freshness.rs`. An older test of lag restarted its replica behind a paused standby and expected the stale answer. It now does that only with no primary in the URL.
- **Cost:** A start takes as long as the standby lags, and waits while the primary is down. The request for a position has one more kind.
