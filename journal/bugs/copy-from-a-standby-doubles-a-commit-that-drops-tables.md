# Behind a standby, a commit that drops many tables was applied on top of the copy that had it

**Fixed.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of the core, also as `copy-from-a-standby-loses-long-values-of-a-commit-that-drops-tables` and `migration-behind-a-standby-shows-before-its-rows`.
- **How it showed:** With no fault, ten rows of a table with no key became twenty, and long values were lost or swapped. A new column showed before the update of the same commit.
- **Cause:** A standby shows a commit, then removes its dropped files, and only then moves `pg_last_wal_replay_lsn()`. Copies, readings of the catalog and the mirror all took that position to be beyond what they had seen.
- **Fix:** They wait until replay moves, unless it has nothing more to replay. Waiting alone would hang behind a paused or delayed standby, or half a record. So after 15 ms the decoder reads the next record itself, and takes its end if it is a commit that shows. A standby that replays from an archive [has no such record to send](archive-fed-standby-can-double-a-commit.md).
- **Test:** `standbys::slow_commits`. Its tests passed without the fix at first, since they stopped replay before the locks had gone.
- **Cost:** None behind a primary. Behind a busy standby, a round trip or two at the end of each range and at each migration. While replay stands still, a login too.
