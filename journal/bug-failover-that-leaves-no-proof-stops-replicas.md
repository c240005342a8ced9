# A failover that loses nothing stops replicas during the copy, if it leaves no proof of that

**Open.**

- **How it shows:** The source fails over, or switches over, before a landmark has followed the last commit. When the decoder connects, the new
  primary has no copy of the slot, and has recycled that commit's WAL or has no second sender for it. No standby in the URL has that WAL either,
  and the decoder did not see it there before the promotion, as it cannot behind one address that moves.
  All tables must be copied in any case, but replicas refuse meanwhile, where they used to grow stale.
- **Cause:** That server is just like one that was [restored and then promoted](bug-timeline-hides-a-restore.md). All that tells the two apart is in the
  tables, which the copy reads.
- **What was tried:** Trusting a decoder that was streaming within the last minute. That showed lost commits, which is worse. A slot of ours on every
  standby would keep the WAL, as it does with `--read wal`, but not behind one address that moves. A landmark before each commit is shown would add 21 transactions and a flush to each.
- **Way around:** `wal_keep_size` on each server, and one sender to spare, or failover slots.
- **Test:** `a_promotion_under_a_running_decoder_needs_no_wal_for_proof` in `crates/freshet/tests/e2e/postgres_source/lost_in_restores.rs`.
