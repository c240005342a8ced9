# A decoder that was paused before it streamed kept the slot from its standby

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** The active decoder was paused as it waited for its copy's snapshot. The standby was turned away for as long as that lasted.
- **Cause:** The source lets go of a silent decoder by `wal_sender_timeout`, which counts only while it streams. A paused process's kernel still answers keepalives.
  The connection cannot show life meanwhile, since any command would end the snapshot that it has exported.
- **Fix:** A decoder that has a partner shows life on another connection, which takes an advisory lock that names the slot's (`source/claim.rs`). Whoever is turned away
  ends the slot's connection if both have been idle for 6 s. A decoder that is resumed cannot move its successor's slot, since that statement now
  looks for its own claim (`source/new_slot.rs`). The standby [could then still wait](takeover-of-a-first-copy-may-wait.md), which is mended.
- **Test:** `a_standby_decoder_takes_the_slot_from_one_that_is_paused_before_it_streams` in `tools/e2e/tests/e2e/postgres_source/slots_out_of_reach.rs`.
- **Cost:** A pause of 6 s during a copy of all tables now loses that copy. It takes one more short connection at each start. The standby must have the same role, or
  be allowed to see and end the other's sessions, and `track_activities` must be on. A pause in the milliseconds between the claim and that connection is not noticed.
