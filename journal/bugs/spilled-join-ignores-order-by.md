# A join that spilled ignored `ORDER BY`

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** An independent model-run test of SQL's answers.
- **How it showed:** On one processor, a join ordered by a key that it did not select gave 899,999 of 900,000 rows out of place.
- **Cause:** DataFusion dropped the sort, since the scan was in that order. `let_joins_spill` then judged by the orders that nodes claim, and none is
  claimed once its key is projected away.
- **Fix:** If the logical plan has any sort, no join spills whose rows reach the client or a limit as they come. Nor does one beneath an aggregate
  with its own `ORDER BY`. Hiding the order of every large join before sorts are placed would have been simpler, but would make each such query sort
  even when the join fits.
- **Test:** `a_join_that_spills_keeps_an_order_whose_key_is_not_selected` in `tools/e2e/tests/e2e/postgres_source/forms/orders.rs`.
- **Cost:** Such a join that does not fit starts again with joins that sort. That was not timed.
