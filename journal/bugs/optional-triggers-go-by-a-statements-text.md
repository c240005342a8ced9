# The optional triggers withdraw a table that a statement only mentions, and slow long scripts

**Open.**

- **Kind:** Harm to the source
- **Found by:** reading the manual and the journal against the promises.
- **How it showed:** With `etc/withdraw-at-once.sql`, a comment that has `ALTER TABLE … SET UNLOGGED` costs that table a copy. 2,000 `ALTER TABLE`s in one message take some 5 s longer.
- **Cause:** A trigger at a command's start is told neither the table nor the statement, so [it searches the whole message](documented-set-unlogged-fails.md).
- **What a fix needs:** The parsed statement, which only a trigger in C gets. Strings cannot be passed over, since `EXECUTE` runs them.
- **Test:** `what_the_source_pays::the_optional_triggers_leave_a_table_published_that_a_comment_only_mentions` is expected to fail.
- **Cost:** None so far.
