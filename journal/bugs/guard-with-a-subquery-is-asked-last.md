# In a report within a function or a write, a condition with a subquery does not guard the conditions after it

**Open.**

- **Kind:** False errors and refusals
- **Workaround:** Put the guard in a `CASE`.
- **Found by:** a model's look at the third form of [`outer-condition-runs-before-havings-guard`](outer-condition-runs-before-havings-guard.md).
- **How it showed:** `WHERE id > (SELECT 1) AND 10 / (id - 1) > 1` is `22012`.
- **Cause:** `filter` in `bind/unnest.rs` asks all conditions without a subquery first. PostgreSQL takes one that stands alone for a constant.
- **Mended so far:** `HAVING` wraps the later condition in its guard. `WHERE` does so in [the third plan](../420-a-third-plan.md), where both are of one table. Only
  there does PostgreSQL keep their order, and no join loses its key.
- **What a fix needs:** Functions and writes have no third plan. To wrap at once would hide the condition from indexes and scans.
- **What failed:** Wrapping it only in the third plan, and at once within a function. A guard on one table then kept another table's condition above
  their join. An independent model-run test found a function's query of 0.02 s, and a true division by zero, that both ran past 10 s. That was undone.
- **Test:** `guards::so_may_one_in_a_function` is expected to fail. `a_guard_in_where_may_compare_with_a_subquery` has what is mended. `a_guard_may_compare_with_a_subquery` has `HAVING`.
- **Cost:** A false error, and never a wrong row.
