# `WAIT FOR LSN` times out even for an old LSN until a decoder that has reconnected has caught up

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** an independent model-run test of [the fix of waits](wait-passes-on-a-lost-history.md), with which it came.
- **How it showed:** The slot was lost, and an open job held the fresh copy off. The replica answered queries, but a wait for an LSN that it had long passed timed out.
- **Cause:** A session confirms the history only once it has caught up, since a restored source may have new commits where the stream had passed.
- **Fix:** The stream notes a primary's start only once it has moved in that run's WAL, or has begun a copy there. A session that meets the same start confirms waits at once. That the server has not restarted since the last session would not be enough, as that one may have ended before it caught up. After a restart of the source, on a standby, and amid a copy of all tables, a session must still catch up first.
- **Test:** `a_wait_for_an_old_position_passes_while_a_fresh_copy_waits_for_its_slot` and the next, in `postgres_source/positions.rs`.
- **Cost:** None.
