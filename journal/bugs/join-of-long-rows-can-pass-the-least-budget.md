# A join that gives rows of 100 kB can take the smallest replica just over its budget

**Open.** It is what is left of [joins that gathered thousands of long rows](joins-gather-long-rows-that-follow-short-ones.md).

- **Kind:** Memory and delay
- **Workaround:** Give the replica more than the least `--memory`.
- **How it shows:** A cursor moves through a join of 10,000 short rows and 1,500 of 100 kB, on a replica with 160 MB in all and one processor. In 34 runs its peak was between 126 and 160.4 MB, and once over the budget.
- **Cause:** Not traced. A filter over the same rows reaches 127 to 144 MB, and the join up to 20 more. Between 60 and 70 MB are pages of mapped files, above all the program's, and differ from run to run.
- **What a fix needs:** Perhaps lighter batches where `--query-memory` is small: each has 4 MB and up to 32 rows more, and several are on their way at once. It was not tried.
- **Way around:** Leave the smallest replica a tenth more room than its budget.
- **Test:** The last part of `long_rows_that_follow_the_first_rows_of_an_answer_fit` in `tools/e2e/tests/e2e/statement_memory.rs`, which is expected to fail now and then. The answer, and a peak within a quarter over the budget, must hold always.
