# A decoder that had lost its disk left lost commits shown for 30 s, while it waited for its partner

**Open.**

- **How it showed:** The source was restored, one of two decoders was down, and the other came back with an empty disk. Replicas showed the lost commit for 31 s after it had connected, with either front end.
  [P5](210-the-promises.md) promises a few seconds, and a lone decoder takes 1.8. [Run 7507](213-promises-checked-a-third-time.md) had 1.2 s of it, until the partner went on.
- **Cause:** It waits 30 s for the partner's stream before it begins another (`node/takeover.rs`). Meanwhile it has nothing to hold against the source, and turns replicas away.
- **What a fix needs:** To hold what a replica shows against the source meanwhile, and to tell replicas the verdict.
- **Test:** `a_decoder_that_has_lost_its_disk_does_not_wait_for_its_partner_to_withdraw_lost_commits` in `crates/freshet/tests/e2e/postgres_source/late_withdrawals.rs` is expected to fail.
- **Cost:** none, since nothing has changed.
