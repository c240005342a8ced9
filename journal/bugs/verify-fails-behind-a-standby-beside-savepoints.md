# Behind a standby, `freshet verify` fails beside many rolled-back savepoints

**Open.**

- **Kind:** Clients and tools
- **Workaround:** Run it when that load has ended.
- **Found by:** a model-run test of [the fix for a primary](verify-fails-beside-many-savepoints.md).
- **How it showed:** "A standby can give no snapshot beside so many savepoints", for as long as the load runs.
- **Cause:** A new slot's snapshot has no room for them, and sharing an ordinary one [can damage a standby's tables](copy-corrupts-the-standby-beside-a-savepoint.md).
- **What a fix needs:** One connection that holds the snapshot and sums every table, where each table now has readers of its own. Such a snapshot also lists no running transactions, so it must be matched with a commit by the position of the replay.
- **Test:** `tables_are_compared_behind_a_standby_beside_many_rolled_back_savepoints` in `postgres_source/standbys/copies.rs` is expected to fail.
- **Cost:** None so far.
