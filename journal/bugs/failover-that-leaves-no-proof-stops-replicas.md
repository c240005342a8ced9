# A failover that loses nothing stops replicas during the copy, if it leaves no proof of that

**Open.**

- **Kind:** Crashes and hangs
- **Workaround:** Name every server in the URL, and set `wal_keep_size` on each.
- **How it shows:** The source fails over, or switches over, before a landmark has followed the last commit. When the decoder connects, the new primary has no copy of the slot, and has
  recycled that commit's WAL. No standby in the URL has that WAL either, and the decoder did not see it there before the promotion, as it cannot behind one address that moves.
  All tables must be copied in any case, but replicas refuse meanwhile, where they used to grow stale.
- **Cause:** That server is just like one that was [restored and then promoted](timeline-hides-a-restore.md).
- **What was mended:** [One sender](moved-slot-hides-a-restore-with-no-wal-to-read.md) is now enough to read the WAL.
- **What was tried:** Trusting a decoder that was streaming within the last minute showed lost commits. [So did](twin-passes-for-a-clean-failover.md) trusting the time of the last
  commit replayed. Both are undone, since that is worse. The timeline's switch point, the fate of the last commit's id and its rows can all be the same after a restore.
  A landmark before each commit is shown would add 21 transactions and a flush to each.
- **Way around:** `wal_keep_size` on each server, or failover slots.
- **Test:** `a_promotion_under_a_running_decoder_needs_no_wal_for_proof` in `tools/e2e/tests/e2e/postgres_source/lost_in_restores.rs`, and the two after it. They are expected to fail.
