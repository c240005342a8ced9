# The first readers of a row that has grown in small steps take a replica far over its budget

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** 60 updates each set one column to 250 kB. Then 40 clients read the row at once, and the replica reached
  1,161 MiB of 160.
- **Cause:** No version was wide, so the row was noted as wide only by its first reader. All who had begun by then had reserved nothing.
- **Fix:** Whoever writes an update guesses that each value left unchanged weighs what the update does, and notes the row before it
  is written. That needs no read, and holds in any order of writing. A row is also put together in place, and not copied for each version.
- **Test:** `a_replica_fits_the_first_readers_of_a_row_that_has_grown_wide_in_small_steps` in
  `tools/e2e/tests/e2e/postgres_source/budgets.rs`, and in the store's `memory.rs` for small and sealed transactions.
- **Peak:** 90 MiB, and 109 if the readers are reports.
- **Cost:** A long update beside short TOASTed values makes its key count as wider than it is, so its readers take turns sooner, and
  reports that take it in read by row. If values are set from the longest to the shortest, the guess can be low, by at most 1 + 1/2 + ... + 1/n
  for n values, until the first reader has corrected it.
