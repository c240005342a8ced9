# A standby that takes the slot from a decoder paused in its first copy may then wait for that decoder

**Open.** No fix has been tried yet.

- **How it showed:** Once, in a full run of the tests. The standby [ended the paused decoder's claim](bug-paused-decoder-keeps-the-slot-in-a-copy.md) within nine seconds. It then
  said that it lacks the end of the stream, and had made no copy when the test's 15 s were over.
- **Cause:** By reading: the server had finished making the slot, and a standby with no stream then leaves the slot to a silent partner, which it does for 30 s (`node/takeover.rs`).
- **Test:** `a_standby_decoder_takes_the_slot_from_one_that_is_paused_before_it_streams` in `crates/freshet/tests/e2e/postgres_source/slots_out_of_reach.rs`. Its limit of 15 s
  is marked as failing sometimes. That the standby takes over at all is still required.
