# `WAIT FOR LSN` times out even for an old LSN until a decoder that has reconnected has caught up

**Open.**

- **Kind:** Memory and delay
- **Found by:** an independent model-run test of [the fix of waits](bug-wait-passes-on-a-lost-history.md), with which it came.
- **How it showed:** The slot was lost, and an open job held the fresh copy off. The replica answered queries, but a wait for an LSN that it had long passed timed out.
- **Cause:** A session confirms the history only once it has caught up, since a restored source may have new commits where the stream had passed.
- **What a fix needs:** The stream must record that it has caught up with this run of the server. That the server has not restarted since the last session is not enough, as that one may have ended before it caught up.
- **Test:** `a_wait_for_an_old_position_passes_while_a_fresh_copy_waits_for_its_slot` in `postgres_source/positions.rs`, which is expected to fail.
- **Cost:** None.
