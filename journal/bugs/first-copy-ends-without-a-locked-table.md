# A first copy ends without a table that stays locked for a minute

**Open.**

- **Kind:** Crashes and hangs
- **Workaround:** Release the lock. The table is then copied.
- **Found by:** reading the manual and the journal against the promises.
- **How it showed:** Nodes then call themselves ready, and refuse that table until it has been copied.
- **Cause:** Disks fill with the stream while a copy of all tables lasts, so it does not wait without end.
- **What a fix needs:** A locked table cannot be read. Readiness could wait for it apart from the copy, but one forgotten lock would then keep all other tables out of service.
- **Test:** `beside_copies::a_first_copy_does_not_end_without_a_table_that_is_locked` is expected to fail.
- **Cost:** None so far.
