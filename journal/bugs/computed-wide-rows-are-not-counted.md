# Wide rows that UPDATE or VALUES computed took a primary over `--memory`

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** 600 jobs that each set one row to `repeat(..)` of 1 MB took a primary with 256 MB to 1,265 MiB, and 600 that inserted one by `VALUES` to 1,276. 400 that also waited for a new key took it to 496.
- **Cause:** [Only a row that was made of a series](a-thousand-jobs-take-a-leader-over-its-budget.md) needed room. These were held, uncounted, while their jobs waited to be admitted.
- **Fix:** A row of which over 32 kB is computed needs a permit, or else room as a stored wide row does. One that gets another key always needs room, since a wait costs the permit.
  It is dropped and made again only if that room has to be waited for.
- **Test:** `wide_rows_that_values_and_updates_compute_fit_a_primary` in `tools/e2e/tests/e2e/voters/crowds.rs`, which passed the budget without the fix.
- **Peak:** 134 MiB with 600 such updates and 149 with 1,626, and 140 and 173 with as many inserts, of 256 MB (244 MiB). None was refused.
- **Cost:** Such jobs take turns: the 600 updates took 27 s against 3, on a busy machine. They can get `53200` as a read of a wide row can. A row that is made again draws its random numbers again.
