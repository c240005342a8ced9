# Behind a standby that replays from an archive, a commit can be applied twice unless the user has `pg_read_all_stats`

**Open.**

- **Kind:** Lost data
- **Found by:** reading, while [the same behind a streaming standby](bug-copy-from-a-standby-doubles-a-commit-that-drops-tables.md) was mended.
- **How it showed:** A table is copied while the standby removes the files of the commit that has changed it. That commit's rows are then doubled.
- **Cause:** Such a standby has received nothing, and sends no record before it has replayed it. Only what its replay waits for tells it from an idle one, and PostgreSQL shows that only to members of `pg_read_all_stats`.
- **What a fix needs:** That grant, with which the decoder waits. Without it, each copy and migration would have to wait for the next archived file, and behind a standby whose primary is down, for ever.
- **Test:** `standbys::slow_commits::nor_is_it_behind_a_standby_that_replays_from_an_archive` is expected to fail.
- **Cost:** None so far.
