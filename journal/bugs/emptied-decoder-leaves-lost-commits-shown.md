# A decoder that had lost its disk left lost commits shown for 30 s, while it waited for its partner

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** The source was restored, one of two decoders was down, and the other came back with an empty disk. Replicas showed the lost commit for 31 s after it had connected, with either front end.
  [P5](../210-the-promises.md) promises a few seconds, and a lone decoder takes 1.8. [Run 7507](../213-promises-checked-a-third-time.md) had 1.2 s of it, until the partner went on.
- **Cause:** It waits 30 s for the partner's stream before it begins another (`node/takeover.rs`). Meanwhile it had nothing to hold against the source, and turned replicas away.
- **Fix:** Replicas keep, with the stream's protections, when the server that their rows are from had started. Whenever a decoder with no stream takes the slot and must wait, it asks them.
  If the source has restarted since, it answers their watch with a withdrawal (`node/withdrawals.rs`). Nothing is deleted, and they answer again once either decoder has gone on.
- **Test:** `a_decoder_that_has_lost_its_disk_does_not_wait_for_its_partner_to_withdraw_lost_commits` in `tools/e2e/tests/e2e/postgres_source/late_withdrawals.rs`. Its 15 s now count from when the decoder listens,
  and it has the partner return. `but_it_stops_no_replica_while_the_source_has_not_restarted` holds the other side.
- **Cost:** If a decoder loses its disk, its partner is down and the source restarts, all at once, replicas refuse queries during that wait even if nothing was lost.
  In format 7 the protections have a new field, and their sample was recorded again.
