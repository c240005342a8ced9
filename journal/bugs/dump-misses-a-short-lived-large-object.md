# `pg_dump` of a replica misses a large object that was made and unlinked between two readings of a polled catalog

**Fixed.**

- **Kind:** Lost data
- **Found by:** reading the manual and the journal against the promises.
- **How it showed:** For a moment a replica shows the row that refers to the source's only large object, and counts none. A dump that begins just then succeeds without it.
- **Cause:** `pgoutput` says nothing of large objects, and [each reading](dump-lacks-a-new-large-object.md) sees only those that exist.
- **Fix:** The index of `pg_largeobject_metadata` gets its second page at the first insert, and keeps it. A polled catalog takes that page for an object.
- **Test:** `untold_changes::a_replica_does_not_deny_a_large_object_that_has_lived_between_two_readings`.
- **Cost:** With `pgoutput`, a database that has ever had a large object needs `pg_dump --no-blobs`, or a `REINDEX`. `dumps::a_dump_fails_while_the_source_has_a_large_object` asserts that.
