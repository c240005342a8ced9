# Hundreds of jobs that insert the rows of a query take a primary over `--memory`

**Fixed.**

- **How it showed:** 600 jobs that each inserted 1,000 rows from another table took a primary with 256 MB to 638 MiB.
- **Cause:** Only so many reports may work towards their first row. After that each gave up its place, and kept up to 16 MB for as long as its INSERT took.
  [Those that go to a client](bug-answers-on-their-way-are-not-counted.md) had the same fault.
- **Fix:** A write's query keeps its place until there is room for those batches: in the quarter of the budget that is not the pool's, or else with the connections (`query/src/engine/read_ahead.rs`).
  If there is none it begins again with batches of 128 rows, and then waits.
- **Test:** `three_hundred_jobs_that_insert_the_rows_of_a_report_fit_a_primary` in `crates/freshet/tests/e2e/voters/crowds.rs`, which failed without the fix.
  A first draft waited with a claim for wide rows in hand, which `writers_that_wait_with_a_wide_row_in_hand_do_not_stop_its_readers` in `waiting.rs` caught.
- **Peak:** 180 MiB with 150 of those jobs, and 210 with 600, of 256 MB (244 MiB). None was refused.
- **Cost:** Such a write gets `53200` if there is no room and no other has begun or ended for 10 s, or after a minute. It holds a report's place meanwhile. Under that pressure its query may be begun twice.
- **Not covered:** The estimate is from the first batch, and at most 16 MB. A query whose first rows have a claim for wide rows goes on uncounted if there is no room.
  Answers to clients have a quarter of the budget too, and the two have not been tried full at once.
