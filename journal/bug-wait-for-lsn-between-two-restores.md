# `WAIT FOR LSN` can succeed on a replica of another restore of the same history

**Open.**

- **How it showed:** A voter was restored, and that was restored twice more within minutes. A replica of the earlier of those two, which had
  heard nothing since, said `success` for a position of the later, and lacked the write.
- **Cause:** The wait compares positions alone, so [a later restore must go on further](bug-wait-for-lsn-across-a-fork.md). The clock sees to
  that, but each restore also leaps at least 4 TB, which the clock takes 70 minutes to pass. Until then all restores of that history go on from
  the same place. A clock that is wrong does the same.
- **What a fix needs:** No formula for the leap will do. A chain of quick restores runs ahead of any clock, and a later restore of their ancestor
  cannot know of them. Adding the time to the leap only moves the fault to that case. So a restore must be marked in the history by something
  other than the size of its leap, which `voter/behind.rs` relies on now. Restores could then go on from random places, and a wait could refuse a
  position that its own history has leapt over. That has not been built.
- **Test:** `nor_between_two_restores_of_a_history_that_has_just_been_restored` in `crates/freshet/tests/e2e/catching_up.rs`, marked as expected
  to fail. The wait succeeded, and the row was missing.
- **Cost:** none, since nothing has changed.
