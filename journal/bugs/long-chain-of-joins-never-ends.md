# A query with more than 128 joins in a chain never ended

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** A chain of 200 `EXCEPT`s over two rows kept a processor busy until it was cancelled. One of 80 took half a
  second.
- **Cause:** The operator that has a join yield took its share of the task's turn before it asked its input. A turn has 128
  shares, so under more joins than that the innermost was never asked.
- **Fix:** Our own operator takes the share after each batch.
- **Test:** `a_chain_of_more_joins_than_a_task_has_steps_in_a_turn_ends` in `tools/e2e/tests/e2e/runaways.rs`, which hangs
  without the fix.
- **Cost:** none known
