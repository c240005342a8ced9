# After `DROP COLUMN`, a report showed another column's values

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** Behind PostgreSQL, `sum(amount)` gave the sum of the column before it, until each part of the table
  was written again.
- **Cause:** The cache of columns knew them by their index in the table. Dropping a column shifts the indexes and writes
  no row, so every zone kept its version.
- **Fix:** A column is kept under all that its values depend on: its place in the stored row, its type, and the value of
  rows that lack it.
- **Test:** `a_kept_column_is_not_taken_for_another_that_a_migration_puts_at_its_index` in
  `crates/query/src/tests/cache.rs`. Without the fix it got 599997 for 200000.
- **Cost:** none known.
- **Attack:** Random drops, additions with defaults and swaps of names, under savepoints and rollbacks, with prepared reports and lookups after
  each transaction. Without the fix that gave wrong sums within five rounds, and with it none in 61. A primary, which takes few of these, was right too.
