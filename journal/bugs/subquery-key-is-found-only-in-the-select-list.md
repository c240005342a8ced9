# A subquery that is a key of `GROUP BY` was `42803` in `HAVING`, or within an output

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** An independent model-run test of the fix for `repeated-subquery-is-not-taken-for-its-key`.
- **How it showed:** Also in `GROUPING()`, and in an `ORDER BY` if the key is not selected.
- **Cause:** That fix matches only whole outputs, by their syntax.
- **Fix:** After such an error the statement is bound again, and then subqueries that are written alike in one scope are bound alike.
- **Test:** `a_subquery_that_is_a_key_can_be_repeated_in_any_clause`.
- **Cost:** Such a statement is bound twice.
