# An `UPDATE` of keys can be in a deadlock that PostgreSQL would not have

**Open.** It was so at `f6fbb40` too. For a while the documents gave it as a difference.

- **How it shows:** A table has the keys 1 and 2, and an open transaction has inserted 11. `UPDATE t SET k = k + 10` waits for that key. The first transaction then updates
  row 2, and one of the two gets `40P01`. In PostgreSQL the `UPDATE` has not come to row 2, and both go on. No row is wrong. Inserts and upserts of several rows that wait in the same way do not deadlock.
- **Cause:** A write locks a batch of rows, and then moves them one by one (`sql/src/plan/modify.rs`). So it holds the later ones while it waits for a new key.
- **What a fix needs:** To lock one row at a time where a statement sets a key. Each row would then pay for a permit and a pause, as a batch does now. That has been neither tried nor measured.
- **Way around:** Run the transaction again, as after any deadlock.
- **Test:** `an_update_that_waits_for_a_new_key_holds_no_later_row` in `crates/freshet/tests/e2e/own_sql.rs` is expected to fail.
- **Cost:** none, since nothing has changed.
