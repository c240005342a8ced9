# Open cursors on a join took a small replica over its budget

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** Sessions each kept a cursor open on a join of 20,000 rows of 1 kB. A replica with 160 MB in all passed that at the fourth, and stayed at 174 MB from the thirteenth
  ([the check](../213-promises-checked-a-third-time.md)).
- **Cause:** The join did not fit, and so sorted and spilled. [A stopped query is counted](first-cursors-exceed-memory.md) by its rows ahead, and these had small batches, so five of them stayed in memory.
  Closing them one by one gave back 28, 17, 7, 3 and 4 MB, where all reports have 32. Each had some twenty files of runs open, with their buffers.
- **Fix:** A query whose sort has spilled is taken to hold 12 MB more. So with the least budget one stays in memory, and the others run on into files.
- **Test:** `a_replica_fits_beside_open_cursors_on_a_join` in `tools/e2e/tests/e2e/postgres_source/budgets.rs`, which has lost its marker.
- **Peak:** 140 MB, where it was 173. Seven cursors on a plain sort of that table reach 153.
- **Cost:** With a small `--query-memory`, a second such cursor computes its answer before its first `FETCH` returns, and takes that much disk.
