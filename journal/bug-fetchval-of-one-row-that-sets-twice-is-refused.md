# Fetching one row is refused if that row changes a setting twice

**Open.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of the latest fixes.
- **How it showed:** asyncpg's `fetchval`, or a FETCH, is `0A000` if its only row gives one setting two values.
- **Cause:** [The check for unfetched rows](bug-fetchval-sets-the-tenant-of-a-row-it-never-got.md) counts calls, and takes the
  second for another row's. This is a regression. That fix stays, since it ends a leak.
- **What a fix needs:** Each call should be tied to its row, or the check should know that the query has no more rows.
- **Test:** `the_only_row_of_a_cursor_may_change_a_setting_twice`, in
  [postgres_source/drivers/sessions.rs](../crates/freshet/tests/e2e/postgres_source/drivers/sessions.rs).
- **Cost:** A needless refusal.
