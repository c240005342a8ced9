# Two restores of one history can give out the same positions, and `WAIT FOR LSN` then passes on a replica of the other

**Fixed,** for a position that names its history. For a bare LSN it is a stated limit, as in PostgreSQL.

- **How it shows:** It is what is left of [a wider bug](bug-wait-for-lsn-between-two-restores.md). `freshet restore` is run twice on one history, and both voters are written to. A replica of one, which has
  not heard of the other, says `success` for a position of the other, and lacks that write. It takes a wrong clock, or a history that is ahead of the clock, as one is for an hour or two after a restore.
  The chance is then one in 4,000 for each gigabyte that the two have written.
- **Cause:** A wait is given a bare 64-bit number, as PostgreSQL's is. Only the clock keeps two restores apart (`leap` in `primary/src/restore.rs`).
- **Why a bare number has no fix:** Two restores of one copy, on machines that share nothing, have the same input but for their clocks and chance. So no rule can give them different places for certain.
  And a replica that gets the same number in both cases must answer the same. A wider leap would lower the chance, but would use up the positions and put every later restore ahead of the clock.
- **Fix:** `freshet_position()` gives the LSN with the random id of its term, and a wait checks that against the replica's history. See [238](238-positions-that-name-their-history.md).
- **Test:** `not_even_if_the_two_go_on_from_one_place` in `crates/freshet/tests/e2e/catching_up.rs` stops the clock, so that the two meet for certain. It failed with a bare LSN, and now takes the new position.
- **Cost:** Clients must use the function.
