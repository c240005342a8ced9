# A privilege was NULL after its table was swapped

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** a second independent model-run check of the promises.
- **How it showed:** In `REPEATABLE READ`, `has_table_privilege('ann', 'prices', 'select')` was NULL once the table had been
  dropped and made again.
- **Cause:** The name's oid came from the snapshot, and the grants from the latest catalog.
- **Fix:** If the oid is gone, the relation that now has its name answers.
- **Test:** `an_open_snapshot_is_told_the_privileges_of_a_table_that_was_swapped_in`, in
  [postgres_source/drivers/sessions.rs](../../tools/e2e/tests/e2e/postgres_source/drivers/sessions.rs).
- **Cost:** The function cannot tell a name from an oid. So the old oid gets its successor's answer where the source gives NULL,
  and the name of a dropped table gives NULL where the source gives `42P01`.
