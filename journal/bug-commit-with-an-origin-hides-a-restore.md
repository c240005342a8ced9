# With `pgoutput`, a commit that had a replication origin could hide a restore, for good

**Fixed.**

- **How it showed:** An application marked its writes with `pg_replication_origin_session_setup`. The source was restored, and another such commit
  fell where the last one had been. The replica kept the lost row, never got the new one, and went on.
- **Cause:** The last commit is known again by its place and its time. But for a commit with an origin `pgoutput` gives the origin's time, which is zero
  unless somebody has set it. So the place alone counted as proof, in the WAL and through the slot.
- **Fix:** For such a commit the decoder keeps the time at which it was sent (`CommitRecord` in `types/src/source_position.rs`). The record in the WAL has the
  server's own time, which must be no later (`source/last_commit.rs`). The slot alone proves nothing of it (`source/history.rs`).
- **Test:** `a_commit_that_has_no_time_is_not_taken_for_another_in_its_place` in `crates/freshet/tests/e2e/postgres_source/lost_in_restores.rs`. Without the fix
  the replica had the lost row. `yet_it_is_known_again_after_a_restart` holds the other side.
- **Cost:** A restart of the source just after such a commit costs a fresh copy if its WAL cannot be read, as with no second sender, or if the source is a
  standby whose clock is behind its primary's by more than its lag. A source position's time may now be negative; no other byte of a format has changed.
- **Not changed:** An origin's time that somebody has set is still trusted to tell commits apart, as a subscription's does. One that is always the same,
  and after the year 2000, does not.
