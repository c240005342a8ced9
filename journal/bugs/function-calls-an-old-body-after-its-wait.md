# A function that had waited past `CREATE OR REPLACE` called the old body

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** a model-run comparison of `794afb5a` with its source.
- **How it showed:** A loop waited for `pg_last_wal_replay_lsn()`, and then called a function that had been replaced meanwhile.
- **Cause:** Definitions are those of the statement's snapshot.
- **Fix:** A function is told no later position if any function has changed since its snapshot. The statement is refused.
- **Test:** `a_function_that_has_waited_past_a_change_of_another_does_not_call_the_old_one`.
- **Cost:** A change of an unrelated function refuses the wait too.
