# A replica said that there were no large objects, and a dump succeeded without them

**Fixed.**

- **Kind:** Lost data
- **How it showed:** For up to ten minutes after the source's first large object, `pg_largeobject_metadata` was empty on
  a replica, and pg_dump exited 0.
- **Cause:** The mirror records whether that catalog is empty, but its fingerprint left the catalog out.
- **Fix:** The fingerprint has the version of the first large object. Like any change of the mirror that is not a
  table's or a view's, a first large object shows within a few seconds, and a dump that begins in those still lacks it.
  To close that gap the poller would have to watch this catalog, and every commit would wait while it is locked.
- **Test:** `a_dump_fails_while_the_source_has_a_large_object` in `tools/e2e/tests/e2e/postgres_source/dumps.rs`.
  Without the fix it gave up waiting for the replica to notice a change.
- **Cost:** One more row for each fingerprint, and a reading of the mirror whenever the source's oldest large object
  goes.
- **Attack:** The gap of a few seconds was real, and [has been closed since](dump-lacks-a-new-large-object.md).
