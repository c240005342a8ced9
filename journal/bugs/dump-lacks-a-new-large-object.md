# For a few seconds after the source's first large object, a dump succeeds without it

**Fixed.**

- **Kind:** Lost data
- **How it showed:** A replica showed the row that refers to the object, and counted no rows in `pg_largeobject_metadata`.
  That count is all that makes pg_dump fail.
- **Cause:** The mirror notices the object [by its fingerprint](dump-lacks-large-objects.md), beside the stream. No
  commit waits for that, and the stream says nothing of large objects.
- **Fix:** Each reading of the poller's, and each glance with `--read wal`, also looks whether that list has a row (`source/large_objects.rs`). If it has, or
  is locked, an override says so from before the commit, and a replica refuses to read the list. The look waits 1 ms for the lock, so no commit waits for it.
  An object that is made and unlinked between two readings is not noticed.
- **Test:** `a_replica_that_shows_the_row_of_a_first_large_object_does_not_deny_the_object` in `tools/e2e/tests/e2e/postgres_source/dumps.rs`.
  It counted 0. `no_commit_waits_for_a_lock_on_the_list_of_large_objects` is beside it.
- **Cost:** One more small query in each reading. While the list is locked a dump fails, and the source logs one error a second.
