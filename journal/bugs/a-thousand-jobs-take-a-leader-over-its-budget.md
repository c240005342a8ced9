# With 1,200 jobs at work, a leader held 426 MiB of `--memory 256MB`

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** In the one check from outside that had four times the jobs of [the bug before](many-jobs-take-a-leader-over-its-budget.md), with readers and no fault. Another seed, with one voter, reached 380 MB.
- **Cause:** Heap profiles of that voter showed what each job held, uncounted, while it waited to be admitted: [an INSERT's batch](many-waiting-inserts-pass-the-budget.md) (67 MB in all), and the tree of a statement too short to
  be counted (38 MB). With those gone, they showed wide rows that INSERTs had made (60 MB), and scans' pages (10 MB). A job that inserts a report's rows also held [that report's batches](writes-keep-their-queries-batches.md).
- **Fix:** An INSERT needs a permit for a full batch. With none, a row of over 32 kB that it has made of a series needs room as a stored wide row does, and a cursor lets go of its page after each batch.
  A write that comes by the simple protocol drops its tree once it is bound, however short it is.
- **Test:** In `tools/e2e/tests/e2e/voters/crowds.rs`, `twelve_hundred_jobs_that_make_their_own_rows_fit_a_primary`, `twelve_hundred_writes_that_wait_do_not_keep_their_trees` and
  `twelve_hundred_jobs_that_each_make_a_wide_row_fit_a_primary`, which all passed the budget without the fix. The older test there, which never did, has lost its marker.
- **Cost:** That of the INSERTs' permits. A wide row that has to wait for room is computed twice, and can get `53200` as a read of one can.
- **Not covered:** A write [keeps its tree](short-statements-wait-with-their-trees.md), of 30 to 600 kB, while it waits for its table's lock, if it has a subquery, or if it is an unnamed prepared statement. The check from outside leaves
  little to spare: its build, at `opt-level = 1`, had 97 MB of the program's own pages, where 84 are set aside, and with a profiler in it the same run reached 268 MB.

Peaks in MiB, of 256 MB (244 MiB):

| | 300 jobs | 1,200 | 1,200, before |
|---|--:|--:|--:|
| Each inserts 256 rows of 600 bytes | 98 | 126 | 365 |
| Each inserts a row of 256 kB | 105 | 134 | 172, and over the budget in the test |
| The check from outside | 198 | 241 | 362 |
