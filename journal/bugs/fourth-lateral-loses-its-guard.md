# `WHERE` did not guard a fourth `LATERAL` subquery

**Fixed.** It came with the first mend of [long chains](long-chains-of-subqueries-are-refused.md).

- **Kind:** Wrong answers
- **How it showed:** `… LEFT JOIN LATERAL (SELECT … WHERE id = a.note::int) … WHERE a.note ~ '^[0-9]+$'` was `22P02` after three other `LATERAL` joins, or after seventeen tables. With fewer it was answered.
  A subquery of a view's `100 / units` was `22012` if only the last of eighteen joins dropped the row.
- **Cause:** `WHERE` finds a subquery's copy of the tables before it by comparing the two. Beyond 16 tables, copies included, that copy had been shortened, and so was not found. And a shorter copy could leave out the inner join that drops a failing row.
- **Fix:** A `LATERAL` subquery has a whole copy if it or the tables before it can fail. If the query is then too large, its rows are kept, and `WHERE` is put on those. No copy leaves out an inner join above what can fail.
- **Test:** `a_where_clause_guards_a_lateral_subquery_after_many_joins` in `tools/e2e/tests/e2e/postgres_source/rare_queries.rs`. Each of its queries fails without the fix.
- **Cost:** Four to seven such joins have plans that double again, as before that mend. Not measured.
