# Fetching one row is refused if that row changes a setting twice

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of the latest fixes.
- **How it showed:** asyncpg's `fetchval`, or a FETCH, is `0A000` if its only row gives one setting two values.
- **Cause:** [The check for unfetched rows](fetchval-sets-the-tenant-of-a-row-it-never-got.md) counts calls, and takes the
  second for another row's. This is a regression. That fix stays, since it ends a leak.
- **Fix:** Each row that was sent has made one call for each item of the select list that is a `set_config`. If that accounts for all the calls, none was another row's.
- **Test:** `the_only_row_of_a_cursor_may_change_a_setting_twice`, in
  [postgres_source/drivers/sessions.rs](../../tools/e2e/tests/e2e/postgres_source/drivers/sessions.rs).
- **Cost:** Calls within larger expressions are not counted so, and may still be refused needlessly.
