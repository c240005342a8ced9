# A failover that loses nothing stops replicas during the copy, if the decoder was not there to see it

**Open.** It is mended for a decoder that was reading the old primary to its end.

- **How it shows:** The source fails over before a landmark has followed the last commit. When the decoder connects, the new primary has no copy of the slot, and has recycled
  that commit's WAL. No standby in the URL has that WAL either. All tables must be copied in any case, but replicas refuse meanwhile, where they used to grow stale.
- **Cause:** That server is just like one that was [restored and then promoted](bug-timeline-hides-a-restore.md).
- **What was mended:** A promoted server tells the time of the last commit that it replayed. If that is no earlier than our last commit, and at most 20 ms after the last that we heard
  of the old primary, by that one's own clock, the old primary wrote it. A restored one could have begun only later (`source/presence.rs`). So a switchover under a running decoder needs
  neither slot nor WAL, even behind one address that moves. And [one sender](bug-moved-slot-hides-a-restore-with-no-wal-to-read.md) is now enough to read the WAL.
  A copy from after the last landmark that ran in those same seconds [can mislead it](bug-twin-passes-for-a-clean-failover.md).
- **What is left:** The decoder was down, cut off or standing by while the old primary still committed; the new primary was restarted after its promotion; or the source has
  subscriptions, whose commits carry another server's time.
- **What was tried:** Trusting a decoder that was streaming within the last minute showed lost commits. The timeline's switch point, the fate of the last commit's id and its rows
  can all be the same after a restore. A landmark before each commit is shown would add 21 transactions and a flush to each.
- **Way around:** `wal_keep_size` on each server, or failover slots.
- **Test:** `nor_does_one_while_the_decoder_is_down` in `crates/freshet/tests/e2e/postgres_source/lost_in_restores.rs`, which is expected to fail. The two before it hold what was mended.
- **Cost:** Each probe also reads the source's clock, and `pg_replication_origin`.
