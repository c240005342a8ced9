# A subquery that is a key of `GROUP BY` is `42803` in `HAVING`, or within an output

**Open.**

- **Kind:** Wrong answers
- **Found by:** An independent model-run test of the fix for `repeated-subquery-is-not-taken-for-its-key`.
- **How it showed:** Also in `GROUPING()`, and in an `ORDER BY` if the key is not selected.
- **Cause:** That fix matches only whole outputs, by their syntax.
- **What a fix needs:** Two subqueries of the same syntax must be bound alike within one scope.
- **Test:** `a_subquery_that_is_a_key_can_be_repeated_in_having` in `crates/freshet/tests/e2e/postgres_source/forms/differences.rs`, which is expected
  to fail.
- **Cost:** None, since nothing has changed.
