# Two restores of one history gave out the same positions, and `WAIT FOR LSN` passed on a replica of the one that was given up

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** a model-run reading of [a wider bug](wait-for-lsn-between-two-restores.md).
- **How it showed:** `freshet restore` was run twice on one history. A replica of the first, which had not heard of the second, said `success` for a position of the second, and lacked that write. It takes a wrong clock, or a history that is ahead of the clock, as one is for an hour or two after a restore. The chance is then one in 4,000 for each gigabyte that the two have written.
- **Cause:** A wait is given a bare 64-bit number. Only the clock keeps two restores apart (`leap` in `primary/src/restore.rs`).
- **Fix:** At first only [`freshet_position()`](../238-positions-that-name-their-history.md) was safe. A wait for a bare LSN now [asks the primary](wait-passes-on-a-lost-history.md). [What is left](bare-lsn-of-another-running-history-passes.md) takes both restores running at once.
- **Test:** `not_even_if_the_two_go_on_from_one_place` in `catching_up.rs` stops the clock, so that the two meet for certain, and tries both forms.
- **Cost:** That of the round trip.
