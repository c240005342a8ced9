# Two restores of one history can give out the same positions, and `WAIT FOR LSN` then passes on a replica of the other

**Open.**

- **How it shows:** It is what is left of [a wider bug](bug-wait-for-lsn-between-two-restores.md). `freshet restore` is run twice on one history, and both voters are written to. A replica of one, which has
  not heard of the other, says `success` for a position of the other, and lacks that write. It takes a wrong clock, or a history that is ahead of the clock, as one is for an hour or two after a restore.
  The chance is then one in 4,000 for each gigabyte that the two have written.
- **Cause:** A wait is given a bare 64-bit number, as PostgreSQL's is. Only the clock keeps two restores apart (`leap` in `primary/src/restore.rs`).
- **Why there is no fix:** Two restores of one copy, on machines that share nothing, have the same input but for their clocks and chance. So no rule can give them different places for certain.
  And a replica that gets the same number in both cases must answer the same. A wider leap would lower the chance, but would use up the positions and put every later restore ahead of the clock.
- **Way around it:** Stop or empty the replicas of a restore that is given up.
- **Test:** `not_even_if_the_two_go_on_from_one_place` in `crates/freshet/tests/e2e/catching_up.rs` is expected to fail. It stops the clock, so that the two meet for certain.
- **Cost:** none, since nothing has changed.
