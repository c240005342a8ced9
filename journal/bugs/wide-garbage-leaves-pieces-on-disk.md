# Pieces of wide rows that were garbage stayed on the disk for ever

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** After a rollback of 20 rows of 15 MB, a primary's store kept 28 MB and a replica's 9 MB, and still did after `DROP TABLE`. Before
  [values were kept in pieces](wide-rows-exceed-follower-memory.md), each kept under 1 MB.
- **Cause:** A compaction drops pieces along with their head, or if the head has gone already. Where a border between files or between its threads fell within a value,
  it dropped the head and kept the later pieces. No cursor shows those, so the vacuum never came back for them.
- **Fix:** Such pieces lie at an end of a file. Each vacuum looks up the heads of 32 values that have a piece there, in turn, and compacts the pieces of those that have
  none (`sweep` in `crates/store/src/engine/rocks/mod.rs`).
- **Test:** `wide_rows_that_are_rolled_back_leave_nothing_on_the_disk` in `crates/store/tests/store/garbage.rs`. In `crates/store/src/engine/tests.rs`,
  `random_writes_crashes_and_copies_leave_wide_values_as_a_map_would` holds the engine to a map, amid sweeps too.
- **Cost:** Each vacuum lists the files, and in a store with wide rows reads up to 8 MB. A file with such pieces is rewritten once more.
