# New indexes, constraints and comments reach the catalog seconds late

**Open.**

- **Kind:** Wrong answers
- **Found by:** reading the manual and the journal against the promises.
- **Workaround:** Run `WAIT FOR LSN` in the same session.
- **How it showed:** Once `pg_last_wal_replay_lsn()` has passed a commit, or under `max_staleness`, `pg_indexes` and `obj_description` can still be as before the commit.
- **Cause:** The mirror is read beside the stream, and queries wait for it only after a change that bears on rows.
- **What is mended:** After `WAIT FOR LSN`, and in a statement that also reads tables, the answer [waits until the mirror is confirmed](../731-confirming-the-mirror.md).
  `after_a_wait_the_catalog_has_every_comment_and_index` tests that.
- **What a fix needs:** To hold catalog queries after every change of a catalog. `pgoutput` does not tell of one, so each reading would have to scan `pg_description` and the like, and catalog queries would starve beside steady DDL.
- **Test:** `untold_changes::a_comment_and_an_index_are_in_the_catalog_with_their_commit` is expected to fail.
- **Cost:** After a wait, a session's first query of the catalog takes about a second longer while the source is written to.
