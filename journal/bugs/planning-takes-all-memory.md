# Planning takes gigabytes outside any budget

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** A query of 17 `MATERIALIZED` steps, each of which uses a column three times, took a replica past 2
  GB, also after its timeout. So did nested views. A `UNION ALL` of 990 arms passed a budget too.
- **Cause:** A filter that moves down took in each step's expression, which trebles it. A chain of `UNION`s was nested,
  and the optimiser copied it at each level.
- **Fix:** A column that stands for more than 200 nodes of the steps below it is fenced off. A chain of `UNION`s is one step, which
  removes duplicates once. An `INTERSECT` or `EXCEPT` counts towards a query's 500 tables and subqueries. A plan's size is thus
  bounded, though its bytes are not counted one by one.
- **Test:** `planning_a_long_union_fits`, `planning_a_chain_of_with_steps_fits` and `planning_over_views_that_each_double_a_column_fits`
  in `tools/e2e/tests/e2e/statement_memory.rs` went over the budget without the fix.
- **Cost:** A condition on a fenced column is asked above the fence, and a limit stays above it too. Not measured.
- **Attack:** A second reader asked 26 reports over a `CASE` of 70 arms, in correlated and lateral subqueries, joins and a recursion.
  All were right, and on 300,000 rows none was slower to speak of.
