# Ended transactions gathered for as long as one vacuum took

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** In the code, as what was left of [another bug](ended-transactions-pile-up-between-vacuums.md). A writer that was faster than the vacuum had, of 50 and 200 transactions, 40 and 190
  entries of 400 kB in memory at once.
- **Cause:** Entries are retired at the start and the end of a vacuum, and a fold needs that none is in between.
- **Fix:** Once the transactions that have ended since a vacuum began take an eighth of the store's memory, or 8 MB, bulk writers wait for the next to begin.
- **Test:** `a_bulk_writer_does_not_outrun_a_vacuum_that_is_under_way` in `crates/store/tests/store/memory.rs`. It counts entries, now at most 45; resident memory was not measured.
- **Cost:** A replica then lags, and a primary's jobs wait, until that vacuum ends. With a replica's default budget it takes some 30,000 ordinary large transactions during one vacuum.
