# A later timeline still hid a restore, from a decoder that was briefly away or could not read the WAL

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** The source was restored, wrote more than it had lost, and failed over. The replica showed the lost row until the fresh copy
  was whole, if the decoder had been paused for under a minute and the WAL was recycled, or if the server had no second sender.
- **Cause:** [The first fix](promotion-hides-a-restore.md) went on taking the timeline for proof in those two cases, for the sake of clean failovers.
- **Fix:** It never is (`source/history.rs`). Clean failovers get real proofs instead. While no host is the primary, the decoder looks for the last commit on
  the standbys. Without that, a switchover of a source that archives its WAL stopped replicas under a running decoder. Later it looks on the other hosts, where an old primary's slot holds it; that host must replay a new landmark of the primary's (`source/last_commit.rs`). A landmark is
  [left sooner](slot-moved-a-little-hides-a-restore.md). And it is kept at once, so that it serves a stream that lags (`session/proofs.rs`).
- **Test:** `not_even_from_a_decoder_that_was_streaming_a_moment_ago` and `nor_on_a_server_with_no_second_sender_for_its_wal` in
  `tools/e2e/tests/e2e/postgres_source/lost_in_restores.rs`. Without the fix the lost row went on showing.
  `under_a_running_decoder_the_standby_shows_it_before_it_is_promoted` holds the other side.
- **Cost:** [Some failovers](failover-that-leaves-no-proof-stops-replicas.md) that lose nothing have replicas refuse during the copy. The test
  that forbade that is now an expected failure. If that WAL is gone and another host is silent, the verdict takes up to ten seconds longer.
  While a host is silent and none is the primary, a promotion may be noticed two seconds later.
