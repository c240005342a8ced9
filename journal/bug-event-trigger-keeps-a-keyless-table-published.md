# An event trigger can keep a table that has lost its key in the publication, where its updates fail

**Open.**

- **How it showed:** The decoder's user was no superuser, others could write `public`, and a trigger named a table there without its schema. A table lost its
  key, and its updates failed until the trigger was mended. A trigger that forbids `ALTER PUBLICATION` does the same to any decoder.
- **Cause:** It is what [an earlier fix](bug-event-trigger-blocks-the-publication.md) left. Every way to withdraw a table is DDL, and fires the trigger.
- **What a fix needs:** There is none that is safe. Such a user may not turn triggers off, and to put `public` in its path would run others' code with its rights.
  The decoder's log has the trigger's words, and it tries again. `etc/withdraw-at-once.sql` avoids it.
- **Test:** `a_decoder_that_is_no_superuser_withdraws_such_a_table_too` in `crates/freshet/tests/e2e/postgres_source/owners_work.rs`, marked as expected to fail.
