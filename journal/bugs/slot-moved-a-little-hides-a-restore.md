# A slot that was moved to between the lost commit and the next landmark hid a restore, for good

**Fixed.**

- **Kind:** Lost data
- **How it showed:** The stream had gone some files of the WAL past its last commit, and no landmark was due yet. The source was restored, and its
  slot was advanced into that stretch. The replica kept the lost row, and never got the one that took its place.
- **Cause:** With that WAL recycled, a slot past the last commit [still counted as proof](moved-slot-hides-a-restore.md), since an ordinary restart
  could have no other.
- **Fix:** A session leaves a landmark before its slot can let go of the file that has the last commit (`session/proofs.rs`). So a primary
  that has neither is not trusted (`source/history.rs`). [One case was left](moved-slot-hides-a-restore-with-no-wal-to-read.md), and has been mended since.
- **Test:** `nor_one_that_is_moved_to_before_the_next_landmark` in `tools/e2e/tests/e2e/postgres_source/lost_in_restores.rs`. Without the fix
  the replica had the lost row. `a_landmark_is_left_before_the_slot_lets_go_of_the_last_commit` holds the other side, and failed too.
- **Cost:** Up to one landmark for each file of the WAL, when a file ends between two of our commits. It was not measured.
