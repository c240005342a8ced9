# A standby that took the slot from a decoder paused in its first copy could then wait for that decoder

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** Once, in a full run of the tests. The standby [ended the paused decoder's claim](paused-decoder-keeps-the-slot-in-a-copy.md) within nine seconds. It then
  said that it lacks the end of the stream, and had made no copy when the test's 15 s were over.
- **Cause:** The server had finished making the slot. A standby with no stream leaves a slot to a silent partner for 30 s, since that may have the stream (`node/takeover.rs`).
- **Fix:** A claim shows, by an advisory lock, that its stream has yet to have its first copy (`source/claim.rs`). Whoever was turned away by such a claim in the last 30 s
  takes its slot for none. A decoder with a partner also no longer spends 4 s of each attempt on watching a holder that does not stream.
- **Test:** `so_it_does_if_the_slot_is_made_during_the_pause` in `tools/e2e/tests/e2e/postgres_source/slots_out_of_reach.rs` makes the race certain.
  The test before it, which first showed it, has its limit of 15 s again.
- **Cost:** If the first copy became whole just as its decoder fell silent, and the standby has none of it, it is made again at once, not after 30 s.
