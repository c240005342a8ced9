# As a leader was deposed, `ROLLBACK TO` said that an existing savepoint did not exist

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** a large statement failed just as the leader lost its quorum. The client's `ROLLBACK TO` got
  `3B001`, and not `57P01`.
- **Cause:** if the server's own rollback to the savepoint failed, it dropped that error and all savepoints.
- **Fix:** the block keeps that error, and gives it to any `ROLLBACK TO` that follows.
- **Test:** `a_deposed_leader_does_not_tell_a_session_that_its_savepoint_never_was` in
  `tools/e2e/tests/e2e/voters/mishaps.rs`, which failed without the fix.
- **Cost:** none known.
- **Attack:** Only read; nothing was found.
