# `WAIT FOR LSN` succeeded on a history that a restore had left

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** The primary was restored from a replica that was behind. A replica that was ahead said `success` for a
  position of the new primary, and lacked the write.
- **Cause:** A restored voter used positions again, and the wait compares positions alone.
- **Fix:** `freshet restore` leaves 2^42 positions unused. A lone voter on an old disk
  [stops](lone-voter-on-an-old-disk-answers.md) once a follower reaches it. Two restores of one history
  are kept apart by the clock: each goes on no earlier than a gigabyte for every second since the start of 2026. That [failed](wait-for-lsn-between-two-restores.md)
  if a clock was wrong, or if that history was itself restored in the 70 minutes before.
- **Test:** `wait_for_lsn_does_not_succeed_on_a_history_that_a_restore_has_left` in `tools/e2e/tests/e2e/catching_up.rs`, and
  `a_restored_voter_gives_out_no_position_that_the_old_history_had` in `tools/sim/tests/sim/restore.rs`, which failed without the
  fix.
- **Cost:** A follower that catches up across a restore seems for a moment to be petabytes behind, and a metric, being a float, rounds
  such a position by some bytes.
- **Attack:** Two restores shared positions, and the followers of the first stopped the second. Hence the clock, and
  `a_second_restore_of_one_history_shares_no_position_with_the_first_and_is_not_stopped_by_its_followers` in `old_disks.rs`, which failed so.
  With positions near 2^55, queries, `status` and `verify` were right, but [oids were not](oid-outgrows-32-bits.md).
