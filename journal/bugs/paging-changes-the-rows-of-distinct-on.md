# Paging changed which rows `DISTINCT ON` kept

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** An independent model-run test of SQL's answers.
- **How it showed:** A page of a view of each customer's latest order showed the oldest orders.
- **Cause:** `Planner::arm` copied the page's order into the view, where it decided which row stays.
- **Fix:** An arm takes the order only if it has no `DISTINCT`, or all its outputs are keys.
- **Test:** `paging_does_not_choose_the_rows_of_distinct_on` in `tools/e2e/tests/e2e/postgres_source/forms/orders.rs`.
- **Cost:** Such an arm is read whole, and may become a report.
