# Wide rows that were rolled back during a compaction kept their room on the disk

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** `wide_rows_that_are_rolled_back_leave_nothing_on_the_disk` failed now and then, with 15 to 32 MB left: in 2 of 50 runs on a disk in memory, and in
  none of 200 on a slower one.
- **Cause:** A compaction that began before the rollback keeps the rows, and the vacuum's own passes over the files that it writes meanwhile. The vacuum then deletes the
  rows by name, which frees nothing until the next compaction. It asked for one only after 16,384 deletions, however wide the rows. The
  [sweep](wide-garbage-leaves-pieces-on-disk.md) saw their pieces, but left out the head's key, so the deletion never sank, and each vacuum rewrote those files in vain.
- **Fix:** The vacuum counts the bytes that it deletes by name, and compacts again if they are worth it by the rule that it uses at first. A sweep takes in the head.
- **Test:** `nor_do_wide_rows_that_a_compaction_is_rewriting_at_the_rollback` in `crates/store/tests/store/garbage.rs` slows compactions down. It failed in 4 runs of 6
  without the fix. With it, that passed 16 times of 16, and the first test, whose limits are as they were, 100 of 100 on a disk in memory.
- **Cost:** One more compaction of a slice of which the vacuum has deleted an eighth, and at least 1 MB, by name.
