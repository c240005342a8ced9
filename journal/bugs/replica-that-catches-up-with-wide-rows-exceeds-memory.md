# A small replica that catches up with the widest rows, while a query reads them, can pass its budget

**Open.** It is what is left of [wide rows in a replica](wide-rows-exceed-follower-memory.md).

- **Kind:** Memory and delay
- **Workaround:** Give the replica more than the least `--memory`.
- **How it shows:** Behind PostgreSQL, a replica with 160 MB in all was paused while several jobs wrote rows of 15 MB. It held 163 MB as it caught up ([the check](../213-promises-checked-a-third-time.md)).
  That takes a query meanwhile: with a client that kept asking for `count(*)` of the table it held 170 to 175 MB, and with none 123.
- **Cause:** Catching up takes 60 MB beside an idle replica's 24, which is four such rows. By the code those are the bulk lane's, the stager's two and the vacuum's. A report adds 20 MB for the row that its cursor puts together,
  though it only counts, and 32 MB of the program's own pages. Readers take turns with each other, and so do stagers, but not with the rest.
- **What was tried:** An allocator that frees everything at once left the peak as it was. No change to the code was tried.
- **What a fix needs:** One turn for wide rows, which the lane, the stagers, the vacuum and readers all take, and which no slow link or client can keep.
- **Way around:** Give it 50 MB more than the least `--memory` where there are such rows.
- **Test:** `a_replica_fits_as_it_catches_up_with_rows_of_15_mb` in `tools/e2e/tests/e2e/postgres_source/budgets.rs`, which now asks meanwhile. It is expected to fail, and depends on who holds a row at once.
