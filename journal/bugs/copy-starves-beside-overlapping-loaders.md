# A table whose loaders' batches overlap is never copied

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** After `ALTER … TYPE bigint`, beside three loaders whose transactions lasted 2 s, the table was
  refused with `55006` until they stopped.
- **Cause:** `Translator::begin_copy` gives up any snapshot that misses a streamed transaction whose rows were skipped,
  and there is always one.
- **Fix:** After such a miss the next copy's id is chosen at once. A streamed transaction that then begins to write the
  table holds those rows apart, in a transaction of ours that is cut along with it. At its commit they are committed if the
  snapshot missed it, and aborted otherwise. Dropping them from the transaction itself would not do, since a cut voids only
  a suffix. The two commits are not one, so the copy ends only once nothing is held for it.
- **Test:** `a_table_is_copied_beside_loaders_whose_batches_overlap` and, with both front ends, savepoints and no key,
  `a_copy_and_the_batches_that_overlap_it_add_up_exactly`, in `tools/e2e/tests/e2e/postgres_source/busy_copies.rs`.
  Without the fix the first fails. The second checks the sum, and may pass without it, if its loaders leave a gap.
- **Cost:** Such a copy takes up to three of the loaders' transactions longer than its reading. Held rows that the snapshot
  turns out to see have travelled in vain. Rows are held for 64 tables at a time, and the others wait their turn.
- **Attack:** Some 700 copies of keyed, keyless and partitioned tables beside random loaders, with savepoints, aborts, `TRUNCATE`, DDL, kills and
  takeovers, with both front ends and from a standby, lost and doubled no row.
