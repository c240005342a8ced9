# A decoder that is paused before it streams keeps the slot from its standby

**Open.**

- **How it showed:** The active decoder was paused as it waited for its copy's snapshot. The standby was turned away for as long as that lasted.
- **Cause:** The source lets go of a silent decoder by `wal_sender_timeout`, which counts only while it streams. A paused process's kernel still answers keepalives.
  The connection cannot show life meanwhile, since any command would end the snapshot that it has exported.
- **What a fix needs:** The claim would have to move to a connection that can be kept busy, and that the server ends when it is idle. The slot's own connection
  would then have to end with it, or a decoder that is resumed could move its successor's slot. That was not tried.
- **Test:** `a_standby_decoder_takes_the_slot_from_one_that_is_paused_before_it_streams` in `crates/freshet/tests/e2e/postgres_source/slots_out_of_reach.rs`, marked as expected to fail.
