# A restart of the source stops replicas and costs a fresh copy, where no proof of its history can be had

**Open.** It comes of [trusting a history only on proof](moved-slot-hides-a-restore-with-no-wal-to-read.md). The bugs that this mended lost data, so it stays.

- **Kind:** Crashes and hangs
- **Workaround:** Name the primary in the URL, and set `wal_keep_size` on every server.
- **How it shows:** The source restarts, and loses nothing. Replicas refuse until all tables have been copied, where they used to go on. It takes one of these:
  - The source is a standby whose primary is not in the URL. Nobody has committed since the last copy or migration, or in the WAL that it still has.
  - It is a standby, and it restarts just after a copy or a migration, before the decoder has found a later commit or a landmark there.
  - Its physical WAL cannot be read, and no landmark follows the last commit. The slot has passed that, or it was a job's or had a replication origin.
- **Cause:** Such a server is just like one that was restored. A standby can be given no landmark, and the place of a slot proves nothing.
- **What was mended:** On a standby the decoder remembers a *waymark*: any commit in the physical WAL that follows all that replicas show, by its place and the server's own time (`session/waymarks.rs`).
  So quiet tables in a busy database no longer cost a copy. A standby whose primary is in the URL is sent its landmark at once (`session/proofs.rs`).
- **What is left to try:** Nothing that is sound. A record that is no commit has no time, and another history may have the same bytes there.
- **Way around:** Name the standby's primary in the URL too.
- **Test:** `not_even_if_its_wal_cannot_be_read` in `tools/e2e/tests/e2e/postgres_source/lost_in_restores.rs` is expected to fail, and the next is a race. The tests around those two, and
  `a_standby_is_sent_a_landmark_at_once_after_each_migration`, hold what was mended. `a_standby_that_has_recycled_the_last_commit…` now hides the WAL, where a waymark would be proof. The one after it has the WAL readable, and nobody committing.
- **Cost:** A standby's primary gets one landmark for each migration. While no commit of ours serves, the standby gives one more sender for a moment, at most once a second and for a megabyte.
  In format 7 the catalog has a new field.
