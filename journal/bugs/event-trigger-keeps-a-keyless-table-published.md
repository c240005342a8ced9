# An event trigger can keep a table that has lost its key in the publication, where its updates fail

**Open.**

- **Kind:** Harm to the source
- **Workaround:** Have event triggers name tables with their schemas, and allow `ALTER PUBLICATION`.
- **How it showed:** The decoder's user was no superuser, others could write `public`, and a trigger named a table there without its schema. A table lost its
  key, and its updates failed until the trigger was mended. A trigger that forbids `ALTER PUBLICATION` does the same to any decoder.
- **Cause:** It is what [an earlier fix](event-trigger-blocks-the-publication.md) left. Every way to withdraw a table is DDL, and fires the trigger.
- **Mended so far:** The usual form, a trigger that logs each command's end in one table. That table is given to it as a temporary view, which is found with no search path
  and brings no function along (`source/event_triggers.rs`). The table and its schema must belong to roles that have our user's rights.
- **What a fix needs:** For the rest there is none that is safe: a trigger that forbids the statement, that misses a function or a second table, or that runs at a command's start, where
  it fails the view's own making. Such a user may not turn triggers off, and to put `public` in its path would run others' code with its rights.
  The decoder's log has the trigger's words, and it tries again. `etc/withdraw-at-once.sql` avoids it.
- **Test:** `a_table_that_has_lost_its_key_is_withdrawn_beside_a_trigger_that_runs_at_a_commands_start` in `tools/e2e/tests/e2e/postgres_source/owners_work.rs` is expected to fail.
  `a_decoder_that_is_no_superuser_withdraws_such_a_table_too` was, and now passes. `but_writes_no_log_that_is_another_roles` holds the limit.
- **Cost:** Such a log has a `CREATE VIEW` before the withdrawal.
