# The end of a copy can make a `VACUUM FULL` on the source fail

**Open.**

- **Kind:** Harm to the source
- **Workaround:** Run it again. No row is harmed.
- **How it showed:** In [journal 203](../203-judging-the-wal.md) and [run 7520](../213-promises-checked-a-third-time.md) the source failed one with "missing chunk number 0 for toast value". It harms no row, and can be run again.
- **Cause:** PostgreSQL's, in 15.18 and 18.7. `VACUUM FULL` keeps a deleted row for an old snapshot. That ends meanwhile, and the row's TOAST is pruned before it is read.
  Any session's snapshot will do, and so does a copy's. With no other old snapshot, and a decoder that was killed in mid-copy, the vacuum failed in three tries of three, and not in one without the copy. [P18](../210-the-promises.md) forbids that.
- **It also fails with no Freshet and no old snapshot,** for certain, on both versions. A transaction updates a toasted row twice in a savepoint, and deletes it outside. Another, begun between it and its savepoint, stays open while the TOAST table is vacuumed.
  The load of run 7520 can make such transactions too, so which way that one failed cannot be told. On a bare server, that load failed none of 8,259 vacuums.
- **The making of a slot can stand in for that open transaction,** since it holds the horizon while it waits. So it was in [run 7717](../218-the-promises-at-the-end.md), and in one try with each front end, but not in one without a decoder. The test does not go that way.
- **What a fix needs:** A fix in PostgreSQL. A copy needs a snapshot. It [now keeps that](../371-what-ranges-left-open.md) until a running vacuum or [build of an index](create-index-fails-as-a-copy-ends.md) ends, for up to an hour, but cannot once the decoder is killed or cut off.
- **Test:** `the_end_of_a_copy_fails_no_vacuum_full_of_another_table` in `tools/e2e/tests/e2e/postgres_source/missing_chunks.rs` is expected to fail.
- **Cost:** one more connection while such a vacuum runs.
