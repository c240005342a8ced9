# After a restore that went back over 1 GB of WAL, replicas showed the lost commits for good

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** The decoder had reconnected once, over 1 GB after the backup. After the restore it said that the source had gone back in time,
  and the replica went on answering with the lost row.
- **Cause:** The frame that disowns the rows needs a position, and `source/position_limit.rs` gives none for a source that is so far back. So it never
  leaves.
- **Fix:** Part of [one proof of the source's history](restored-source-lost-commits-still-shown.md). A decoder that finds the history
  broken and can send no frame *withdraws* its stream in every progress report. Replicas pass that on, delete nothing, and answer `57P03`
  until they have caught up with a later session (`replica/src/source_history.rs`).
- **Test:** `lost_commits_are_withdrawn_after_a_restore_that_goes_back_over_a_gigabyte` in
  `tools/e2e/tests/e2e/postgres_source/lost_in_restores.rs`. Without the fix the lost row went on showing.
- **Cost:** Wire protocol 6. To follow a source that is so far back, the directories must still be emptied.
