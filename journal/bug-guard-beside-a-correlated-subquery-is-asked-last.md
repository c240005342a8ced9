# A guard with a subquery is still asked last beside a correlated subquery of many rows

**Open.**

- **Kind:** Wrong answers
- **Found by:** the fix of [`guard-with-a-subquery-is-asked-last`](bug-guard-with-a-subquery-is-asked-last.md), which left it.
- **How it showed:** `WHERE id > (SELECT 1) AND 10 / (id - 1) > 1 AND EXISTS (…)` is `22012` over 6,000 rows. It is a false error, and never a wrong row.
- **Cause:** Only the third plan keeps the guard's place. It seems that this gives up after 1,000 runs of the `EXISTS`. It never guards a join's key.
- **What a fix needs:** The guard must move down to the scan with the condition. It has not been tried.
- **Test:** `a_guard_with_a_subquery_holds_beside_a_correlated_one`, which is expected to fail.
- **Cost:** None, since nothing has changed.
