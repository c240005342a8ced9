# A standby of another history counted as having received our commits

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the promises, with both front ends.
- **How it showed:** After a failover a second standby was past the fork, and could not follow. Even with `--standby-patience forever`, replicas showed commits that it lacked, and a second failover lost them.
- **Cause:** A receipt was a bare LSN, and such a standby has a high one.
- **Fix:** A receipt counts only if the standby replays our timeline, and has not been ahead of its primary ([721](../721-what-counts-as-a-receipt.md)).
- **Test:** `a_standby_that_follows_the_old_primary_has_received_nothing` and `nor_has_one_that_is_ahead_of_its_restored_primary` in `postgres_source/standbys/receipts.rs`.
- **Cost:** Two logins, one of them for replication, when a session begins or a standby's receiver has started.
