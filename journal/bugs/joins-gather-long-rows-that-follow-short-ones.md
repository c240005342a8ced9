# A join gathered thousands of long rows if they followed short ones

**Fixed.** The smallest replica [can still pass its budget by a little](join-of-long-rows-can-pass-the-least-budget.md).

- **Kind:** Memory and delay
- **How it showed:** With 30,000 short rows before 500 of 1 MB, a join that gives them all to its client took a replica to 1,106 MB under `--query-memory 64MB`.
- **Cause:** That of [the filter's bug](filter-gathers-long-rows-that-follow-short-ones.md). A join gathers 4,096 rows, and once the query has given some, nobody can ask for fewer.
- **Fix:** A join that may run after the first row, and gives text, bytes or numerics, matches 32 rows at a time, or fewer if a table has wide rows. Its inputs keep their batches, and its output is gathered
  by weight. So is that of the operator that deals rows to partitions (`query/src/engine/gathering.rs`).
- **Test:** `long_rows_that_follow_the_first_rows_of_an_answer_fit` in `tools/e2e/tests/e2e/statement_memory.rs`, whose last part is marked for what is left, and
  `a_join_gives_wide_rows_a_few_at_a_time_after_narrow_ones_have_been_sent` in `crates/query/src/tests/mod.rs`.
- **Cost:** Such a join takes more steps, and copies its rows once more. A build at `opt-level = 1` took twice the processor time of the last full build for a plain join of 400,000 rows,
  and seven times for one whose second condition drops nearly all of 3.6 million matches. One below a sort or an aggregate that reads all its input first is as it was.
- **Attack:** No answer was wrong. But one row of 3 MB made every join of its query match one row at a time, whichever columns were read: up to 7 µs a match, and 8 to 30 times the processor time for 200,000.
  Now a wide row counts only for as much as the types of the columns that are read allow (`only_columns_with_no_declared_length_may_have_all_of_a_wide_row`).
  A query that reads a column with no declared length from such a table still pays that, since the store knows which rows are wide, but not in which column.
  With ordinary rows, a join whose second condition drops nearly all of 13 million matches took 2.3 s of processor time, where the last full build took 0.14. TPC-H and TPC-DS, at a small scale, gave the same answers.
