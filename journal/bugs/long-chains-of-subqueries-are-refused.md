# A long chain of correlated subqueries was refused

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** Eight `LATERAL` joins in a row were `54001`, and so were five `WITH` queries on top of each other that each have a correlated subquery.
  Tools that turn nested objects or models into SQL write such queries. No answer was wrong.
- **Cause:** A correlated subquery has a copy of the outer rows' plan, with all the subqueries before it. So the plan doubled at each step.
- **Fix:** Beyond 16 tables, that copy leaves out the last joins if the subquery reads nothing of them (`source_of` in `query/src/bind/domain.rs`), which [had a fault](fourth-lateral-loses-its-guard.md).
  A query that still has too many tables is bound again. Then the outer rows are computed once and kept, and only a scan of them is copied (`query/src/bind/kept.rs`).
  A hundred `LATERAL` joins that each read the last one's result are answered, and forty such `WITH` queries.
- **Test:** `each_of_many_lateral_joins_or_with_queries_has_a_correlated_subquery` and `each_step_of_a_long_chain_reads_the_result_of_the_last` in `tools/e2e/tests/e2e/postgres_source/rare_queries.rs`, which fail without the fix.
  A private build that kept the rows around every subquery gave PostgreSQL's answers to the SQL scripts, and no other answer to 7,665 random queries. All of 1,887 random chains of 3 to 13 steps got them too.
- **Cost:** Such a query is bound up to four times. Kept rows are computed to the end with all their columns, and spill. Only the conditions of their own query's `WHERE` narrow them.
  A chain that was answered with the shorter copies, and in which something can fail, now keeps its rows too. Not measured.
- **Still refused:** Two rare forms cannot be kept, and are `54001` from about the eighth step that reads the last: a chain that begins with an outer query's row or a recursion's last step, and one over `random()`.
