# In a report, a condition with a subquery does not guard the conditions after it

**Open.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test, as the third form of [`outer-condition-runs-before-havings-guard`](bug-outer-condition-runs-before-havings-guard.md).
- **How it showed:** `HAVING n > (SELECT 1) AND 10 / (n - 1) > 1` is `22012`. It is so at `99a97ec9` too.
- **Cause:** By reading: `filter` in `bind/unnest.rs` asks all conditions without a subquery first. PostgreSQL takes one that stands alone for a constant.
- **What a fix needs:** Such a condition must keep its place. That has not been tried. `CASE` avoids the error.
- **Test:** `a_guard_may_compare_with_a_subquery`, which is expected to fail.
- **Cost:** A false error, and never a wrong row.
