# A replica removed kept copies for room, and gave up a store that it could not keep

**Fixed.**

- **Kind:** Lost data
- **Found by:** a model-run review of limits that stand for bugs.
- **How it showed:** The oldest copy went when the disk neared its reserve, for a base backup, or beyond 64. With less than twice the reserve free, none was made, and the store went all the same.
- **Cause:** The design put a full disk before the last copy of confirmed commits.
- **Fix:** Only a person removes a kept copy. If one cannot be made, the replica waits as for any full disk.
- **Test:** `none_is_removed_for_room_or_for_their_number` in `postgres_source/kept_copies/mod.rs`. It replaces a test that demanded the removal.
- **Cost:** Copies can fill a disk, and stop replication until somebody deletes them. `freshet status` names each.
