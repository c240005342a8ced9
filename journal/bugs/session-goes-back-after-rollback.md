# After a rollback, a session saw less than it had just seen

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** beside a session that raised a counter, `BEGIN; SELECT n … FOR UPDATE; ROLLBACK; SELECT n …` in one message
  mostly showed a lower value the second time. A pipelined `SELECT` could miss the row for which an `INSERT` had just got `23505`.
- **Cause:** a lock or an insert reads commits that are not yet durable, and the transaction rests on them. Only a commit passed
  that on to the session, so after a rollback the next snapshot was taken at the durable position.
- **Fix:** wherever replies are held for a commit, the session's later snapshots wait for it too.
- **Test:** `a_session_sees_the_row_for_which_its_insert_has_just_failed` in `crates/server/tests/sql/snapshots.rs`, which gave
  `23505` and then no row without the fix.
  Also `after_a_rollback_a_session_sees_no_less_than_it_has_seen` in `tools/e2e/tests/e2e/own_sql.rs`.
- **Cost:** a pipelined statement after a rollback may wait for a sync that its reply would have waited for anyway.
- **Attack:** only read, for ways out of a transaction that do not hold replies first. None was found.
