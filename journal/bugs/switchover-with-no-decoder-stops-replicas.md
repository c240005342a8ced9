# A clean switchover stopped replicas if the decoder came after a checkpoint

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** The decoder was stopped while commits flowed. The source switched over, and the new primary recycled the last commit's WAL.
  Replicas refused during the copy, where they should have grown stale. The schedule `histories` of `make upheaval` had been changed to allow that.
- **Cause:** It came with [distrust of the timeline](promotion-hides-a-restore.md). Only the new primary was asked for the last commit.
- **Fix:** The old primary still has our slot, and so that WAL. It is asked too, if it is in the URL and follows the new one (`source/last_commit.rs`).
  The schedule again allows no switchover to stop replicas.
- **Test:** `after_a_switchover_the_old_primary_has_the_wal_for_proof` in `tools/e2e/tests/e2e/postgres_source/lost_in_restores.rs`.
  Without the fix the replica refused.
- **Cost:** one landmark, and two connections to each other host, in that case only.
