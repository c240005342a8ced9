# A computed column of a view failed for a row that a join drops

**Fixed.** What is left belongs to [an open bug](subquery-fails-for-a-row-that-is-dropped.md): above all, an answer whose first thousand rows have been sent.

- **Kind:** Wrong answers
- **How it showed:** With `100 / units AS part` in a view, `SELECT part FROM parts JOIN wanted ON …` was `22012` for a row that is not wanted. So were
  `id IN (SELECT …)`, and `sum(part) FILTER (WHERE units <> 0)`. PostgreSQL answers them.
- **Cause:** It puts a view's expression where the column is used. We compute it where it is written, below the join.
- **Fix:** A query that fails on its data before it has given a row gets a second plan (`query/src/bind/failures.rs`). There such a column has its failure
  beside it as a value, and each use raises that. A row whose condition in a subquery has failed stays, in doubt, and passes no view's fence.
  A query with a join or a union holds back its first 1,024 rows, or a megabyte, so that a short answer can begin again. A cursor holds back [only what it is asked for](cursor-waits-for-rows-that-nobody-wants.md).
- **Test:** `a_column_of_a_view_fails_only_for_the_rows_of_which_it_is_read` in `tools/e2e/tests/e2e/postgres_source/rare_queries.rs`, which failed without the fix.
  Of some 5,800 random queries that had failed, most of them on PostgreSQL too, 770 are now answered. Each of those answers was PostgreSQL's, whichever of three values stood in there for a failure.
- **Cost:** A query that does not fail runs the same plan as before. One that really fails may run twice, the second time slowly for each row that fails, and
  perhaps to its end: not measured. Some queries are now answered that PostgreSQL fails, for a value that their answer does not depend on.
