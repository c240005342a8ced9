# Behind a standby that replays from an archive, a commit could be applied twice

**Fixed.**

- **Kind:** Lost data
- **Found by:** reading, while [the same behind a streaming standby](copy-from-a-standby-doubles-a-commit-that-drops-tables.md) was mended.
- **How it showed:** A table was copied while the standby removed the files of the commit that had changed it. Two rows became three.
- **Cause:** Such a standby has received nothing, and sends no record before it has replayed it. So it passed for one that had nothing more to replay.
- **Fix:** The decoder asks what replay waits for. PostgreSQL tells only members of `pg_read_all_stats`, so for any other user a copy or a migration waits until replay has moved.
- **Test:** `standbys::slow_commits::nor_is_it_behind_a_standby_that_replays_from_an_archive`.
- **Cost:** Without that grant, each migration and each range of a copy waits for the next archived file. So they do behind a standby that has restarted while its primary is down. The log says so.
