# While the list of large objects was locked, the source logged an error each second

**Fixed.**

- **Kind:** Harm to the source
- **Found by:** reading the manual and the journal against the promises.
- **How it showed:** As during a `VACUUM FULL` of that catalog.
- **Cause:** Each look at the list waited for a millisecond, and failed.
- **Fix:** After one failure the decoder asks `pg_locks`, until the lock has gone.
- **Test:** `what_the_source_pays::a_lock_on_the_list_of_large_objects_costs_the_sources_log_one_error`.
- **Cost:** None.
