# A decoder with an old disk left lost commits shown for 30 s, while it waited for its partner

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** It is a sibling of [the same with an empty disk](emptied-decoder-leaves-lost-commits-shown.md). One decoder had been down for a while. Then the other died, and the source was restored.
  The first came back, and no replica went back far enough to give it the rest of the stream. Replicas showed the lost commit for 33 s after that.
- **Cause:** It held only its own stream against the source, and that had lost nothing. Replicas were doubted only by a decoder that had no stream at all.
- **Fix:** While it waits, a decoder doubts each replica that holds more than its own stream, if the source has restarted since that one's rows were read (`node/withdrawals.rs`).
- **Test:** `nor_does_one_whose_disk_is_old` in `tools/e2e/tests/e2e/postgres_source/late_withdrawals.rs`. Without the fix the decoder never told the replica.
- **Cost:** If the source restarts while one decoder is down, and the other is too far behind to be filled by a replica, replicas refuse queries during that wait even if nothing was lost.
