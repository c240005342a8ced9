# A standby's landmark at the very end of the last commit hid a restore, where the WAL could not be read

**Fixed.**

- **Kind:** Lost data
- **How it showed:** The source was a standby. One transaction wrote a row and changed the schema, and a restore lost it. The replica kept the row for good.
- **Cause:** [The slot was to give the proof](moved-slot-hides-a-restore-with-no-wal-to-read.md), by sending the last commit again, if that ended no sooner than the landmark. But it is asked only
  for one that ends later. On a standby a landmark is just a place, and here the two were the same, so nothing was checked at all.
- **Fix:** The slot counts only for a commit that it will be asked for: one that ends after the landmark, and does not begin before the slot's place (`source/history.rs`).
- **Test:** `a_standbys_landmark_does_not_stand_in_for_the_last_commit` in `tools/e2e/tests/e2e/postgres_source/lookalikes.rs`.
- **Cost:** A restart of such a standby just after such a commit costs a fresh copy, if its WAL cannot be read.
