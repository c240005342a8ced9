# A long chain of correlated subqueries is refused

**Open.** Its commonest forms are mended.

- **How it shows:** Eight `LATERAL` joins in a row were `54001`, and so were five `WITH` queries on top of each other that each have a correlated subquery.
  Tools that turn nested objects or models into SQL write such queries. No answer is wrong.
- **Cause:** A correlated subquery has a copy of the outer rows' plan, with all the subqueries before it. So the plan doubles at each step.
- **Mended so far:** Beyond 16 tables, that copy leaves out the last left joins if the subquery reads nothing of them (`source_of` in `query/src/bind/domain.rs`).
  So it does with inner joins, if the subquery cannot fail. Twenty such `LATERAL` joins are answered, and eight such `WITH` queries.
- **What is left:** Inner `LATERAL` joins that can fail, as by an overflow, and chains in which each step reads the result of the last, still double. And each use of a
  `WITH` query counts all its tables again, so a dozen are too many.
- **What a fix needs:** The outer rows must be computed once and kept, and the planner must walk their plan only once. That has not been tried.
- **Test:** `each_of_many_lateral_joins_or_with_queries_has_a_correlated_subquery` in `crates/freshet/tests/e2e/postgres_source/rare_queries.rs`. Its first part failed without the mend. Its last is marked as expected to fail.
- **Cost:** Beyond 16 tables, a subquery may be run for values that an inner join would have dropped. Not measured.
