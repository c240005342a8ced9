# A decoder that had lost its disk told replicas nothing of a restore while the source was unfit

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** It was found by reading, beside [a like bug](emptied-decoder-leaves-lost-commits-shown.md). The source was restored and allowed no slot, and the decoder's disk was empty.
  The replica showed the lost commit for as long as that lasted.
- **Cause:** Such a decoder asked the replicas only once it had the slot. And with no stream it did not even welcome them.
- **Fix:** It asks them after each attempt that fails, and then logs in to the source. If that is their database, has restarted, and no decoder has its slot, their streams are withdrawn (`node/withdrawals.rs`).
  So does a decoder with an old disk for the replicas that are beyond it, unless its partner answers.
- **Test:** `a_decoder_that_has_lost_its_disk_withdraws_what_an_unfit_source_has_lost` in `tools/e2e/tests/e2e/postgres_source/unjudged.rs`. The one after it holds the other side.
- **Cost:** If the decoder's disk is lost and the source restarts unfit, replicas refuse queries until a session begins, even if nothing was lost. A replica that is silent adds a second to such a failed attempt.
