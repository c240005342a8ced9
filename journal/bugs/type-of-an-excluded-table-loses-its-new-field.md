# With `pgoutput`, a table lost a field of a type that only an excluded table had held

**Fixed.**

- **Kind:** Lost data
- **Found by:** reading the rules for a stale sender, and then a model-run test.
- **How it showed:** A publication of all tables had one that `--exclude` kept off. A sender began within the migration of its composite type. A new table then took up that type, and its values came without the new field.
- **Cause:** The sender had cached the old type for the excluded table. Only chosen tables remember migrations, so nothing put that sender in doubt.
- **Fix:** With `--publication` and `--exclude`, a table that takes up a type which was written shortly before the sender began awaits a new sender, and then a copy.
- **Test:** `a_sender_is_replaced_before_a_table_takes_up_a_type_that_it_has_cached_for_an_excluded_one` in `tools/e2e/tests/e2e/postgres_source/stale_senders.rs`.
- **Cost:** With those two flags, a reconnection and a copy of that table, also if the type was merely made while the decoder was down.
