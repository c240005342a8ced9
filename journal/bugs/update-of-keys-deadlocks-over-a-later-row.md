# An `UPDATE` of keys could be in a deadlock that PostgreSQL would not have

**Fixed.** It was so at `f6fbb40` too. For a while the documents gave it as a difference.

- **Kind:** Crashes and hangs
- **How it showed:** A table has the keys 1 and 2, and an open transaction has inserted 11. `UPDATE t SET k = k + 10` waits for that key. The first transaction then updates
  row 2, and one of the two got `40P01`. In PostgreSQL the `UPDATE` has not come to row 2, and both go on. No row was wrong. Inserts and upserts of several rows that wait in the same way do not deadlock.
- **Cause:** A write locked a batch of rows, and then moved them one by one (`sql/src/plan/modify.rs`). So it held the later ones while it waited for a new key.
- **Fix:** A statement that sets a column of the key locks one row at a time.
- **Test:** `an_update_that_waits_for_a_new_key_holds_no_later_row` in `tools/e2e/tests/e2e/own_sql.rs`.
- **Cost:** Each row of such a statement pays for a permit and a pause, as a batch did, even if its key stays the same. Moving 200,000 keys took 4.1 to 5.4 s of CPU, against 2.0 to 3.2 s,
  in three runs of lightly optimised builds on a busy machine. An `UPDATE` that names its one row by the key, or that sets no key, is as it was.
