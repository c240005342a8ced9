# A promotion hid a restore that came before it

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** While the decoder was down, the source was restored, wrote more than it had lost, and failed over. The replica showed the
  lost row until the fresh copy was whole.
- **Cause:** A timeline that began after all that was passed on counted as proof, though it may have begun in another history of the same
  number. While commits flowed, no landmark was left that could have spoken against it.
- **Fix:** After a restart or a failover, the decoder reads its last commit's record from the physical WAL (`source/last_commit.rs`). That
  takes no slot, and settles it either way. For when that WAL is gone, a landmark is left every ten seconds while commits flow.
  The new schedule of `make upheaval` then showed the bug again, with a restore of under ten seconds and the WAL recycled. So the timeline
  [no longer counts at all](timeline-hides-a-restore.md).
- **Test:** `a_promotion_does_not_hide_a_restore_before_it` in `tools/e2e/tests/e2e/postgres_source/lost_in_restores.rs`. Without the fix
  the lost row went on showing.
- **Cost:** One more connection, for a moment, after a restart or a failover under load. It is sent raw WAL, also with `pgoutput`, and keeps none.
  A busy source gives 21 transaction ids and one flush to a landmark every ten seconds, and the stream waits for that flush.
  [Some failovers](failover-that-leaves-no-proof-stops-replicas.md) now have replicas refuse
  during the copy, where they used to answer.
