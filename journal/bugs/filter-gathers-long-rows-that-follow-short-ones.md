# A filter gathered thousands of long rows if they followed short ones

**Fixed.** [A join did the same](joins-gather-long-rows-that-follow-short-ones.md).

- **Kind:** Memory and delay
- **How it showed:** `wide_rows_come_a_few_at_a_time` failed once in some 730 runs. With 30,000 short rows before 500 of 1 MB, a report with `WHERE body <> ''`
  took a replica to 1,111 MB under `--query-memory 64MB`.
- **Cause:** A filter gathers 4,096 rows into a batch. A scan that meets long rows has the query begin again with smaller batches, but only until it has given a row.
  Short rows before the long ones give that, and so can a short partition that wins a race.
- **Fix:** A filter that may run after the first row gathers by weight too, to 4 MB (`query/src/engine/gathering.rs`).
- **Test:** `wide_rows_come_a_few_at_a_time_after_narrow_ones_have_been_sent` in `crates/query/src/tests/mod.rs`, which always failed without the fix, and the first part of
  `long_rows_that_follow_the_first_rows_of_an_answer_fit` in `tools/e2e/tests/e2e/statement_memory.rs`. The old test is unchanged. Its own race was not seen again.
- **Cost:** Such a filter copies its rows once more. One below a sort or an aggregate that reads all its input first is as it was. Not measured.
