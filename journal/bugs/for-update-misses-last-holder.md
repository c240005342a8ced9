# Updates that took turns by `FOR UPDATE` on a parent row were lost

**Fixed.**

- **Kind:** Lost data
- **How it showed:** four sessions each locked one row, read a counter in another table and wrote it back one higher. 1,000
  acknowledged increments gave 524.
- **Cause:** a commit frees its locks before it is durable. A row that it wrote tells the next holder of the commit, but one that
  it only locked told nothing. So the next holder's snapshot, taken at the durable position, lacked the commit.
- **Fix:** a transaction that ends stamps each row that it frees with the last commit that it made or saw, before it lets go.
  Whoever keeps a lock rests on that stamp, so that its snapshots and its replies wait for it.
- **Test:** `a_row_that_was_only_locked_carries_its_holders_commit` and `a_holder_that_wrote_nothing_passes_on_what_it_saw` in
  `crates/primary/tests/primary/last_holders.rs`. Without the fix, the next holder read the old value in both.
- **Cost:** sessions that take turns on a row which nobody changes now wait for each other's syncs, as in PostgreSQL. Stamps are
  by hash, so now and then another row's locker waits for a sync too. They take 2 MB.
- **Attack:** Random concurrent work, with one voter and with three, at both isolation levels, with savepoints and with transactions that are
  large from 300 bytes, took turns by seven kinds of lock and lost no increment.
  `tools/e2e/tests/e2e/voters/locks.rs` now does the like while leaders are killed and paused.
