# FROM as a tree

- **Topic:** SQL

## The problem

A [short plan](255-short-plans.md) took only stored tables with inner and left joins. Applications also send views, subqueries in FROM, unions,
`WITH` and nested aggregates, and each of those was planned afresh as a report. This is the second step of [254](254-one-plan-of-our-own.md).

## The design

A query's tables stay a chain, and a link may now be other queries, `VALUES`, a function or a recursion. A right join has its sides
exchanged. An optional side that is itself a join becomes a subquery. So the executor knows only inner and left joins.

- **A plain subquery is merged into its parent,** after binding. Merging while binding needs no second pass, but `GROUP BY` would then see a
  table's key through a view, and an aggregate of a view's constant would belong to the wrong query. It was not built.
- **Any other is run each time its loop begins,** with the conditions that may move into it. A join's condition is then like a constant, so a grouped
  view is read for one key. Its rows are gathered, not streamed: the parent's order and `LIMIT` move in instead, which also serves each arm of a union.
- **`IN` and `EXISTS` are also planned as joins** with the subquery's distinct values, since that is often the only way into the outer table. The join is
  taken if it seems under half as costly.
- **A recursion's second arm is run for each row,** as though lateral. That needs no work table, and keeps PostgreSQL's order.

254 meant to record what can fail. That is not needed by row, since a run that fails starts again as a report. But `EXPLAIN ANALYZE` shows
that it did, which would tell of a row that a security barrier hides. So only plain comparisons move into one, and its sort keys must be columns.

Each table beneath a view is looked up at each execution with that view's owner, so the plan's key did not have to grow.

## What failed

- A streamed table was assumed to have the first slots. An unused `WITH` query takes those, and the statement failed with an internal error. The
  differential tool's plain schedule found that, after the two schedules of short queries had passed.
- A recursion that reads an outer column ran by row, but reports refuse it, so it would have worked only while its rows were few. It is no longer short.

## How it is tested

The differential tool's `nested` schedule puts one of 22 disguises in a table's place, and adds `LATERAL`, `UNION` and `DISTINCT ON`.
Every schedule now asks again as a report whatever ran by row, since otherwise each new short form would take tests away from reports.

## What is left

Full and natural joins, `INTERSECT`, `EXCEPT`, `generate_series`, a set-returning function in a select list, windows other than those that count, a cast to
an enum by its bare name, and the whole row of an optional table are still reports. Queries of no table, `FOR UPDATE` and the source of an `INSERT` still use
`Selection::bind`: they stream, wait and lock, and their errors are that binder's, so it can go only with step 3 of 254.
