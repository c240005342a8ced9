# A `FOR UPDATE` portal that locks step by step tested each row twice

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** Such a portal with `WHERE random() < 0.5` gave 977 rows of 4,000.
- **Cause:** [It chooses its keys](rollback-ends-an-older-locking-portal.md) by the condition, and applied that again as it read each row.
- **Fix:** A row that has been chosen is tested again only if it has changed. A wide one that had to be waited for [came later](waited-for-wide-row-is-tested-twice.md).
- **Test:** `a_portal_that_locks_step_by_step_tests_each_row_once` in `tools/e2e/tests/e2e/own_sql.rs`, which failed without the fix.
- **Cost:** none known.
