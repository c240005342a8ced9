# With `pgoutput`, a commit that had a replication origin could hide a restore, for good

**Fixed.**

- **Kind:** Lost data
- **How it showed:** An application marked its writes with `pg_replication_origin_session_setup`. The source was restored, and another such commit
  fell where the last one had been. The replica kept the lost row, never got the new one, and went on.
- **Cause:** The last commit is known again by its place and its time. But for a commit with an origin `pgoutput` gives the origin's time, which is zero
  unless somebody has set it, and may always be the same. So the place alone counted as proof, in the WAL and through the slot.
- **Fix:** The decoder also keeps the time at which the commit was sent (`CommitRecord` in `types/src/source_position.rs`). The record in the WAL has the
  server's own time, which must be no later (`source/last_commit.rs`). The slot alone proves nothing of a commit that has an origin, or of a streamed one, whose origin
  the sender may not mention (`source/history.rs`).
- **Test:** `a_commit_that_has_no_time_is_not_taken_for_another_in_its_place` and `nor_is_one_whose_origin_always_gives_the_same_time` in
  `tools/e2e/tests/e2e/postgres_source/lost_in_restores.rs`. Without the fix the replica had the lost row. `yet_it_is_known_again_after_a_restart` holds the other side.
  `the_slot_cannot_tell_two_commits_apart_whose_origin_gives_the_same_time` in `lookalikes.rs` beside it has a WAL that cannot be read.
- **Cost:** A restart of the source just after a job, or a commit with an origin, as a subscription's have, costs a fresh copy if its WAL cannot be read.
  So does one after any commit with an origin, if the
  source is a standby whose clock is behind its primary's by 20 ms more than its lag. In format 7, two fields of the source position that `pgoutput` left zero now have that time, and whether there may be an origin.
- **Not changed:** For such a commit the search in the WAL relies on the source's clock, which [a restore may set back](clock-set-back-hides-a-restore.md).
