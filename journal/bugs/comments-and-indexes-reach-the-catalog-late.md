# New indexes, constraints and comments reach the catalog seconds late

**Open.**

- **Kind:** Wrong answers
- **Found by:** reading the manual and the journal against the promises.
- **How it showed:** After `WAIT FOR LSN`, `pg_indexes` and `obj_description` can still be as before the commit.
- **Cause:** The mirror is read beside the stream, and queries wait for it only after a change that bears on rows.
- **What a fix needs:** To hold catalog queries after every change of a catalog. `pgoutput` does not tell of one, so each reading would have to scan `pg_description` and the like, and catalog queries would starve beside steady DDL.
- **Test:** `untold_changes::a_comment_and_an_index_are_in_the_catalog_with_their_commit` is expected to fail.
- **Cost:** None so far.
