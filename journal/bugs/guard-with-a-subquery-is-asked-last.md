# In a report's `WHERE`, a condition with a subquery does not guard the conditions after it

**Open.**

- **Kind:** Wrong answers
- **Workaround:** Put the guard in a `CASE`.
- **Found by:** a model's look at the third form of [`outer-condition-runs-before-havings-guard`](outer-condition-runs-before-havings-guard.md).
- **How it showed:** `WHERE id > (SELECT 1) AND 10 / (id - 1) > 1` is `22012`.
- **Cause:** `filter` in `bind/unnest.rs` asks all conditions without a subquery first. PostgreSQL takes one that stands alone for a constant.
- **What a fix needs:** `HAVING` is mended, by wrapping the later condition in its guard. In `WHERE` that would hide it from scans and joins, so the
  guard must move down with it. `CASE` avoids the error.
- **What failed:** Wrapping it only in the third plan, and at once within a function. A guard on one table then kept another table's condition above
  their join. An independent model-run test found a function's query of 0.02 s, and a true division by zero, that both ran past 10 s. That was undone.
- **Test:** `a_guard_in_where_may_compare_with_a_subquery`, which is expected to fail. `a_guard_may_compare_with_a_subquery` has `HAVING`.
- **Cost:** A false error, and never a wrong row.
