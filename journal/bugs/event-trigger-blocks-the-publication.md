# A common event trigger blocked the publication, and updates on the source failed for ever

**Fixed.**

- **Kind:** Harm to the source
- **How it showed:** The trigger logged DDL in a table that it named without a schema. A new table was never published,
  and one that lost its key was never withdrawn, so its updates failed.
- **Cause:** The decoder's sessions have `search_path = pg_catalog`, so the trigger failed each `ALTER PUBLICATION`. The database's own path is no
  remedy: whoever can write one of its schemas could then have code run as the decoder's user.
- **Fix:** If a trigger misses a name, that one statement is run again with the schemas of the usual path that only roles with our user's rights can
  write. If that is not enough, [only a table whose updates fail](decoder-passes-by-event-triggers.md) is withdrawn without event triggers, provided that the user may set `session_replication_role`
  (`source/event_triggers.rs`). Any refusal that remains sets the table aside, with the trigger's words and the remedy, and is tried again.
- **Test:** `tables_are_published_and_withdrawn_beside_an_event_trigger_that_names_no_schema` and the two after it in
  `tools/e2e/tests/e2e/postgres_source/owners_work.rs`. Without the fix the update went on failing.
- **Cost:** a trigger that could not have run may miss such a withdrawal. Where neither way is open, a table that loses its key [stays published](event-trigger-keeps-a-keyless-table-published.md) until a person
  mends the trigger, or has installed `etc/withdraw-at-once.sql`.
