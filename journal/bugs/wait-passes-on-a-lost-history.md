# `WAIT FOR LSN` passed on a replica of a history that the source had lost

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** a model-run review of the limits that the manual states.
- **How it showed:** The source was restored while the decoder was down, and written to. A replica said `success` for that write's LSN, and lacked it. So it went [between two restores](two-restores-meet-by-chance.md) of the built-in primary.
- **Cause:** A bare LSN does not name its history, and a replica that hears nothing cannot tell a restore from a pause.
- **Fix:** Each wait first asks the source, through the tree, and goes on only with an answer to a question that left after the wait began. The answer is a position from which the log is of the present history: where the decoder's session first caught up, or where the leader's term began. Asking for the source's latest position was rejected, since a lagging replica would then time out for an LSN that it has long had. So was a lease, since PostgreSQL can be restored within any. The decoder does not wait for its next probe, and does not probe sooner either, as probes may write: it runs one small query.
- **Test:** `a_wait_does_not_pass_on_a_lost_history_while_the_decoder_is_down` in `postgres_source/positions.rs`, and `not_even_if_the_two_go_on_from_one_place` in `catching_up.rs`.
- **Cost:** A wait takes a round trip to the source, on new connections, and up to 20 ms more if waits follow each other closely. It times out while the source or the decoder is away, even for an old LSN. `max_source_silence = 0` and `freshet_position()` need no round trip.
