# A crash while a transaction with 16,384 or more cuts was being retired could lose a row

**Fixed.**

- **Kind:** Lost data
- **How it showed:** on the simulated engine. A job rolled back 16,384 savepoints and committed, and the store crashed after the
  first batch of its retirement. A few flushes after the restart, one of two rows was gone.
- **Cause:** the transaction's rows were deleted in batches, its cuts first and its status last. It came back committed and
  without those cuts. A compaction then took a rolled-back version, whose tombstone it did not see, for the row's newest, and
  dropped the true one.
- **Fix:** one write retires a transaction, and deletes its status. A start ignores the other rows of a retired transaction that
  has none, and the next vacuum deletes them.
- **Test:** `a_crash_while_a_transaction_with_many_cuts_is_retired_loses_no_row` in `crates/store/tests/store/garbage.rs`. Without
  the fix, 5 of 12 seeds lost a row.
- **Cost:** an older build refuses a store that crashed in the middle of a retirement.
- **Attack:** the change was only read, for crashes before and after its one write. Nothing was found.
