# A write by key read its row from the newest commits and its subqueries from an older snapshot

**Fixed.**

- **Kind:** Lost data
- **How it showed:** one session committed each order with its line. Another ran `DELETE FROM orders WHERE id = N AND NOT EXISTS
  (its lines)`, and deleted 46 of 500.
- **Cause:** a write of one key takes the row's newest version with no view, as if it had come a little later. It did so even when
  its subqueries had been answered in a view.
- **Fix:** a statement that has a view chooses the row there, and then locks it as it does a list of keys.
- **Test:** `a_write_by_key_and_its_subquery_see_the_same_commits` in `crates/server/tests/sql/snapshots.rs`. Without the fix, 18
  of 300 orders were deleted, and an `UPDATE` stored a count of no lines.
- **Cost:** one more read of the row, for a write by key that has a subquery.
- **Attack:** `DELETE`, `UPDATE` and `FOR UPDATE` with `NOT EXISTS`, `NOT IN` and a count raced a seller, with one voter and with
  three. None saw half a commit, as the old build did many times in the same run.
