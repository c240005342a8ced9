# A decoder that had lost its disk could stop a replica for good, after its partner had gone on

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** It came with [the fix for an emptied decoder](emptied-decoder-leaves-lost-commits-shown.md), whose test failed once on a busy machine. The partner returned, and went on from an earlier place than
  the replica had come to. The replica filled itself again, and then answered `57P03` until some later session began.
- **Cause:** The emptied decoder doubted every term that began before the furthest replica's position, until it had a stream. So it withdrew the partner's new term too, and a replica waits for the one after that.
- **Fix:** It doubts only terms that it had heard of when it took the slot, since those have ended (`node/withdrawals.rs`).
- **Test:** `its_doubt_does_not_outlast_the_partners_return` in `tools/e2e/tests/e2e/postgres_source/late_withdrawals.rs`. Without the fix the replica never answered again.
- **Cost:** A replica that first calls after the decoder has taken the slot is told at the next try, about a second later.
