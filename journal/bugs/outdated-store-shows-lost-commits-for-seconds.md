# After a restore and the loss of the decoder's stream, a replica showed lost commits for some seconds more

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** In reading the log of [another bug](emptied-decoder-without-a-slot-begins-anew.md). The source is restored, and no decoder has its
  stream. One connects and begins a new stream. A replica that had heard that it needs a new base backup still answered with the lost commits.
  So did one that had been away until the frame that disowns the rows was trimmed: for 30 s, if another of its upstreams was silent.
- **Cause:** Such replicas were only told that they are too far behind. They asked five times, and an outdated store then had 3 s more, at each step of a cascade.
- **Fix:** A progress report says where its sender's last session began. A replica that is refused by an upstream of a later session withdraws its own stream at the
  first refusal, and its followers hear that. An outdated store goes on hearing reports, and stops at a later session or a withdrawal (`replica/src/source_history.rs`).
  A decoder that has gone on without a replica's tip says so in its reports too. A report from an earlier timeline withdraws nothing.
- **Test:** `a_replica_that_must_fill_itself_from_a_new_stream_shows_no_lost_commit` and `nor_does_one_that_was_away_until_the_stream_had_gone_far_past_the_restore`
  in `tools/e2e/tests/e2e/postgres_source/lost_in_restores.rs`.
- **Cost:** A replica that lags across a reconnect of the decoder, and that one upstream refuses, answers nothing until it has caught up, even if another upstream can serve it.
  The progress report of wire version 6 has one more field, and its sample was recorded again.
