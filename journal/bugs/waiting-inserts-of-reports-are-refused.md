# Of twenty `INSERT ... SELECT` that waited for one row, six got `53200`

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** [The first fix for their batches](writes-keep-their-queries-batches.md) brought it, and it was never released. With `--memory 256MB`, fourteen such writes waited for the lock.
  All the others were refused, and so was one by the lock's holder.
- **Cause:** Each needed room for its query's batches, and failed if none came or went for 10 s. Those that had the room were waiting for the lock.
  That room was also the same quarter of the budget that answers to clients are counted in, and neither knew of the other.
- **Fix:** An INSERT takes a report's rows as a cursor does (`sql/src/plan/answer.rs`), and is counted in the same place. If there is no room, the query runs on into a file, and the INSERT reads that.
  A write's subquery keeps its place among the running reports until it ends. The engine has no count of its own.
- **Test:** `inserts_of_a_report_that_wait_for_one_row_are_not_refused` in `tools/e2e/tests/e2e/waiting.rs`, which got `53200` without the fix.
- **Cost:** With no room, the rows go to disk once more, and are inserted 16 kB at a time. If the answers' files are full too, the write gets `53200`: 100 open cursors of 10 MB each did that at 256MB.
