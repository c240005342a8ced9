# A function that polls `pg_last_wal_replay_lsn()` runs until it is cancelled

**Fixed.**

- **Kind:** Crashes and hangs
- **Found by:** an independent model-run test of `55f74018`, which brought it.
- **How it showed:** A loop that waits for a position ends only at `statement_timeout`.
- **Cause:** Within a function the position is [the snapshot's](function-is-told-a-position-beyond-its-snapshot.md). Before that fix the loop ended, and
  the function then read stale rows as if they were fresh, which is worse.
- **Fix:** A `WHILE` or `LOOP` that has asked in 10,000 turns, and read no table meanwhile, is told the node's position. Under `READ COMMITTED` a statement cannot have both that and
  a function that reads a table: whichever comes second is `0A000`. Under `REPEATABLE READ` the source too would go on with the old rows.
- **What was rejected:** Refusing only the reads that come after the wait. In `SELECT CASE WHEN await(…) THEN counted() END` the second call is folded while the
  report is planned, and so comes first.
- **What failed:** Counting every request. An independent model-run test found that a function which stamps many rows with the position was then refused
  (`a_function_that_asks_the_position_for_each_row_is_not_taken_to_wait`).
- **Test:** `a_function_that_polls_the_position_ends_once_that_is_passed` and `no_function_reads_the_old_rows_beside_one_that_has_waited_for_a_position`.
- **Cost:** A function that waits and then reads is refused, and so needs `WAIT FOR LSN` before the call. A loop that also runs a query at each turn
  [still spins](volatile-function-never-sees-a-later-commit.md).
