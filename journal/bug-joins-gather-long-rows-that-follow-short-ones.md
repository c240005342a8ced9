# A join gathers thousands of long rows if they follow short ones

**Open.**

- **How it shows:** With 30,000 short rows before 500 of 1 MB, a join that gives them all to its client took a replica to 1,106 MB under `--query-memory 64MB`.
- **Cause:** That of [the filter's bug](bug-filter-gathers-long-rows-that-follow-short-ones.md). A join gathers 4,096 rows, and once the query has given some, nobody can ask for fewer.
- **What a fix needs:** DataFusion's joins, and its operator that deals rows to partitions, must gather by weight. Unlike a filter, they cannot be told not to gather: the same number
  says how many rows they match at a time. A scan could charge the pool for what they may hold, but would then refuse joins that drop the long rows. Neither has been tried.
- **Way around:** With an `ORDER BY` that needs a sort, all rows are read before the first is given, so the query begins again in time.
- **Test:** `long_rows_that_follow_the_first_rows_of_an_answer_fit` in `crates/freshet/tests/e2e/statement_memory.rs`, whose last part is marked as expected to fail.
