# A deposed leader answered stale reads if its `--election-timeout` was longer than the others'

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** A leader with 6 s was cut off from voters with 1 s. After they had acknowledged a commit, it still answered
  as read-write, without it.
- **Cause:** The lease came from the leader's own timeout, and the others wait only for theirs.
- **Fix:** Voters report their timeouts, and the lease is 0.8 of the least. A voter that starts abstains for 0.8 of the longest,
  since it may have given a lease under its old setting.
- **Test:** `a_leader_with_a_longer_election_timeout_stops_answering_before_the_others_elect` in
  `tools/sim/tests/sim/failover.rs`, where without the fix the old leader still took sessions; and
  `a_leaders_lease_ends_before_voters_with_a_shorter_timeout_replace_it` in `tools/e2e/tests/e2e/voters/leases.rs`.
- **Cost:** Wire protocol 5. While timeouts differ, elections after a start wait for the longest.
- **Attack:** With one voter at 20 s and two at 1 s, a restart of all three had no leader for 18 s. That is the cost above.
