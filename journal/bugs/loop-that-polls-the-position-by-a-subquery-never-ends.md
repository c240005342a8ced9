# A loop that polls the position by a subquery runs until it is cancelled

**Open.**

- **Kind:** Crashes and hangs
- **Workaround:** Call the function without the `SELECT`.
- **Found by:** an independent model-run test of [the fix of loops that poll](function-that-polls-the-replay-position-never-ends.md), which left it.
- **How it showed:** `EXIT WHEN (SELECT pg_last_wal_replay_lsn() >= lsn)` ends only at `statement_timeout`. Without the `SELECT` the loop ends.
- **Cause:** Within a function the position is the snapshot's, since [an earlier fix](function-is-told-a-position-beyond-its-snapshot.md). A loop that runs
  a query at each turn is not taken to wait, even if that query reads no table.
- **What a fix needs:** A query that reads no table must not restart the count of turns. It has not been tried.
- **Test:** `a_function_that_polls_the_position_by_a_subquery_ends_too`, which is expected to fail.
- **Cost:** None, since nothing has changed.
