# A slot that was moved by hand could hide a restore, where there was neither a landmark nor WAL to read

**Fixed.**

- **Kind:** Lost data
- **How it showed:** The source was restored, and somebody advanced our slot to between the lost commit and the end of the stream. No landmark had followed that
  commit, and the server had no second sender for its physical WAL. The replica kept the lost row. A standby that had recycled that WAL was trusted in the same way.
- **Cause:** There the place of the slot counted as proof, and one that is moved looks like one that we have confirmed.
- **Fix:** It never counts. A slot proves something only by sending the last commit again (`source/history.rs`). Ordinary restarts get other proofs. With no second sender, the next session reads
  the WAL before it claims the slot (`source/last_commit.rs`). A standby gets landmarks through its primary, and a landmark is renewed each hour, before the source forgets it (`session/proofs.rs`).
- **Test:** `nor_does_a_moved_slot_hide_a_restore_where_the_wal_cannot_be_read` in `tools/e2e/tests/e2e/postgres_source/lost_in_restores.rs`. `one_sender_is_enough_to_prove_that_a_restart_was_none` holds the other side,
  and the test after that has the standby.
- **Cost:** A restart now stops replicas and copies all tables in two more cases. One is a standby whose primary is not in the URL, if it has recycled the last commit or no commit has followed the
  last copy or migration. The other is a server whose physical WAL we cannot read at all, if no landmark follows the last commit and the slot has passed that.
  A standby's primary gets landmarks, as a primary that is the source does.
