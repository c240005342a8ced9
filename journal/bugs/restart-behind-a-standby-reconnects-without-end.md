# Behind a standby, a restart beside open transactions reconnected without end

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** a model-run test, on real processes.
- **How it showed:** Two transactions stayed open, with 160 reloads of a table between their starts. Single rows of it were then replaced. After a restart the decoder reconnected about once a second, and after 20 s the replica refused every login.
- **Cause:** A standby's snapshot does not say which transactions have ended, so the second cursor streamed the old reloads. A new delete of one of their keys was taken for one that had overtaken a `COPY`, which ends the session.
- **Fix:** The verdict on an inserter of the second cursor waits until that cursor has come to the deleter's commit. One that has ended, rolled back or gone on by then was not overtaken. A true overtaking now drops only the inserter's spool, and not every job's.
- **Test:** `wal::replay::deletes_do_not_overtake_committed_inserts_that_the_second_cursor_is_reading`, and `overtaking::tests::a_lagging_inserter_is_overtaken_only_if_it_has_not_gone_on_by_the_deleters_commit`.
- **Cost:** None.
