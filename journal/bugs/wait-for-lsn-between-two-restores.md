# `WAIT FOR LSN` could succeed on a replica of another restore of the same history

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** A voter was restored, and that was restored twice more within minutes. A replica of the earlier of those two, which had
  heard nothing since, said `success` for a position of the later, and lacked the write. So did any replica of a restored history, for a
  commit that the restore had lost.
- **Cause:** The wait compared positions alone, so [a later restore had to go on further](wait-for-lsn-across-a-fork.md). The clock sees to
  that, but each restore also leaps at least 4 TB, which the clock takes 70 minutes to pass. Until then all restores of that history went on from
  the same place. A clock that was wrong did the same.
- **Fix:** No formula can put every later restore further on, since a chain of quick restores runs ahead of any clock. So the order no longer
  matters. A restore's own term is marked in its id, and a wait refuses, with `55000`, a position that such a term has leapt over. A position
  beyond the replica's end is waited for, as ever. And a restore that is ahead of the clock takes the clock's low 42 bits, so two go on from
  different places.
- **What no fix can do:** A position is a bare 64-bit number, and two restores know nothing of each other, so they can [meet by chance](two-restores-meet-by-chance.md). That takes
  a history that is ahead of the clock, or a wrong clock, and then has a chance of one in 4,000 for each gigabyte that the two have written.
- **Test:** `nor_between_two_restores_of_a_history_that_has_just_been_restored` and `nor_for_a_commit_that_a_restore_has_lost` in
  `tools/e2e/tests/e2e/catching_up.rs`. Without the fix each wait succeeded, and the row was missing.
- **Cost:** A meaning for some ids of terms, in format 6. A restore may leap up to twice as far.
