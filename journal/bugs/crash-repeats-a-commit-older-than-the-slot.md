# A crash of the source repeated a commit that was older than the slot

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of restarts and resumed jobs.
- **How it showed:** A transaction had written 1,000 rows with no key when the slot was made. After one crash of the source,
  the replica had 2,000.
- **Cause:** The first session saw none of its rows, and so did not note its commit. A crash puts a new slot back to the
  checkpoint at which it was made, and the next session took the rows for new.
- **Fix:** Every commit in the database of a transaction that is older than the slot is noted, whatever has been seen of it.
  Saving where the slot began would have done too, but changes a stored format.
- **Test:** `wal::restarts::a_crash_does_not_repeat_a_commit_whose_rows_are_older_than_the_slot`.
- **Cost:** None.
