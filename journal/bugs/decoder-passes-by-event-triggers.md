# A superuser's decoder passed by the source's event triggers

**Fixed.**

- **Kind:** Security
- **How it showed:** One trigger named a table without its schema, in a `public` that others can write. The decoder then made, changed and dropped its publication
  with no trigger at all. A second one, which forbade `ALTER PUBLICATION`, was never asked, and the source had no record of that.
- **Cause:** It was [a fix's](event-trigger-blocks-the-publication.md) last resort, for every statement.
- **Fix:** The triggers have the last word: the table is set aside, or the decoder waits, with the trigger's words and the remedy. Only a table whose updates
  are failing is still withdrawn without them, and the source's own log says so (`source/event_triggers.rs`).
- **Test:** `triggers_are_passed_by_only_to_withdraw_a_table_whose_updates_fail` in `tools/e2e/tests/e2e/postgres_source/owners_work.rs`. Without the fix the new table was
  published. `such_a_trigger_is_given_no_schema_that_another_role_can_write` beside it now expects the refusals, and still that the trap never runs.
  `with_the_optional_triggers_no_way_…` in `published_tables.rs` had relied on the old way, and now mends its trigger before the decoder returns.
- **Cost:** Beside such a trigger no table is added and no fresh copy begins until it is mended. `source check` runs no DDL, so it does not foresee that.
