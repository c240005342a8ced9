# A rollback to a savepoint ends a `FOR UPDATE` portal that was bound before it

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** The portal was bound, and its first row was fetched inside a savepoint. After `ROLLBACK TO`, the next fetch got
  `34000`. PostgreSQL gives the next row. No row is wrong.
- **Cause:** Such a portal locks all its rows at its first Execute. The rollback frees those locks, so the portal is ended, lest it
  give rows that are not locked.
- **Fix:** A portal that first runs, with a row limit, in a later savepoint than that of its Bind chooses its keys then, and locks each row
  only as it gives it, as PostgreSQL does.
- **Test:** `a_portal_for_update_outlasts_a_savepoint_in_which_it_first_ran` in `tools/e2e/tests/e2e/own_sql.rs`, and
  `a_portal_for_update_that_is_older_than_its_savepoint_locks_each_row_as_it_gives_it` in `crates/server/tests/sql/snapshots.rs`.
  Without the fix both got `34000`.
- **Cost:** Such a portal reads each row twice, answers its subqueries at each Execute, and may have 64 MB of keys.
