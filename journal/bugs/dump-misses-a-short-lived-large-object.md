# `pg_dump` of a replica misses a large object that was made and unlinked between two readings of a polled catalog

**Open.**

- **Kind:** Lost data
- **Workaround:** Dump the source, if it uses large objects.
- **Found by:** reading the manual and the journal against the promises.
- **How it showed:** For a moment a replica shows the row that refers to the source's only large object, and counts none. A dump that begins just then succeeds without it.
- **Cause:** `pgoutput` says nothing of large objects, and [each reading](dump-lacks-a-new-large-object.md) sees only those that exist.
- **What a fix needs:** A trace of the object. Its dead index entry is one, but that may have come long before its commit, and stays for as long as any old snapshot. To refuse meanwhile would fail dumps for hours after the last object has gone. A catalog that is taken from the WAL has the insert itself.
- **Test:** `untold_changes::a_replica_does_not_deny_a_large_object_that_has_lived_between_two_readings` is expected to fail.
- **Cost:** None so far.
