# A restart of the source stops replicas and costs a fresh copy, where no proof of its history can be had

**Open.** It comes of [trusting a history only on proof](bug-moved-slot-hides-a-restore-with-no-wal-to-read.md). The bugs that this mended lost data, so it stays.

- **How it shows:** The source restarts, and loses nothing. Replicas refuse until all tables have been copied, where they used to go on. It takes one of these:
  - The source is a standby whose primary is not in the URL. No commit of ours has followed the last copy or migration, or the last one's WAL has been recycled.
  - It is a standby whose primary is there, and it restarts after a copy or a migration, before it has replayed the landmark that follows.
  - Its physical WAL cannot be read, and no landmark follows the last commit. The slot has passed that, or it was a job's or had a replication origin.
- **Cause:** Such a server is just like one that was restored. A standby can be given no landmark, and the place of a slot proves nothing.
- **What was mended:** In the second case the landmark took up to ten seconds. It is now sent at once (`session/proofs.rs`).
- **What is left to try:** On a standby, remember any recent commit in the physical WAL, of whatever table, and look for that. A place alone is not enough: another history may have the same bytes there.
- **Way around:** Name the standby's primary in the URL too.
- **Test:** `a_restart_of_a_standby_costs_no_copy_though_its_primary_is_out_of_reach` in `crates/freshet/tests/e2e/postgres_source/lost_in_restores.rs`, which is expected to fail.
  `a_standby_is_sent_a_landmark_at_once_after_each_migration` after it holds what was mended.
- **Cost:** A standby's primary gets one landmark for each migration, as a primary that is the source does.
