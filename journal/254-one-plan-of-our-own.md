# One plan of our own, and the order in which the old binders go

- **Topic:** SQL

## The problem

There were two relational binders, and neither made a plan to build on. One took a single table by its key. The other bound
straight to DataFusion's plan, with parameters as constants, at each execution. Three tables joined by key cost 4,500 µs, against
PostgreSQL's 150. And 2,260 lines kept DataFusion's optimiser from changing an answer.

## Options

- **Keep DataFusion's plans.** The snapshot, the parameters and the key ranges are bound into them, and the optimiser would stay.
- **Teach the one-table binder joins.** That is quickest, but it makes loops and not a tree, so reports could never move to it.
- **Bind to a typed tree, and plan that for either executor.** Taken. Only this ends with one binder. The others were not built.

## The tree

`sql/src/plan/tree.rs` says what a query means, and nothing of how it runs. `plan/bind` makes it.

- **Slots.** Every column, aggregate and subquery result has one number in the whole statement, and `Expr::Column` is that number.
  Moving a condition or reordering a join rewrites nothing, and a correlated subquery is one that reads an outer slot.
- **Parameters** stay parameters, with their inferred types.
- **Conditions** are split at AND. Each knows the slots and subqueries that it needs.
- **Volatility** is one flag of the tree, since the row executor takes nothing volatile.
- **What it rests on** is a list of names, each with the definition that it meant and the columns that are used.

Two things are designed and not yet there, since nothing would use them:

- **What can fail** becomes a field of a condition, beside what it needs, and volatility moves there too. `may_fail` in
  `query/src/bind/lower.rs` and `Operation::can_fail` become that one function.
- **A barrier** becomes a mark on a query that stands in FROM. A *fence* (`LIMIT`, `OFFSET 0`, `MATERIALIZED`, a window) admits only
  conditions that cannot fail and that commute with it. A *security barrier* admits only those that cannot leak. One function
  moves conditions, for both executors.

## Lowering to DataFusion

A long plan is to be made of DataFusion's physical operators, directly, at each execution. Its logical optimiser then never sees
our queries, and the fences against it have nothing to hold off.

1. Rewrite the tree: pull up plain views and subqueries, move conditions, and turn subqueries into semi, anti and single joins.
   This is kept with the plan.
2. Order the joins from samples (`query/src/joins`). Get key ranges from `plan/access.rs`, with this execution's parameters.
3. Give each operator a list of slots for its schema, and lower expressions as `lower.rs` does.
4. Run those of the physical rules that only distribute, sort and bound memory.

## The order in which the old binders go

Each step must pass the differential tests on both executors, and deletes what it replaces.

1. **Done:** every read of a table tries the tree first. The streamed read of one table is a case of it, and so is `min` or `max` of a key.
2. FROM becomes a tree of sources: subqueries, `LATERAL`, views, `VALUES`, functions, `USING`, right and full joins, partitions.
   Then queries of no table, `FOR UPDATE` and the source of an `INSERT` move over. `Selection::bind`, `SimpleQuery` and `source.rs` go.
3. The tree's binder gives PostgreSQL's own errors. Until then it only declines, and the reports' binder words the error.
4. Lower the tree to physical operators, for what it can express. A short plan that is too long then starts again from its tree, and
   not from its text. `query/src/scan/ranges.rs` goes.
5. Move over the remaining aggregates, windows, set operations, grouping sets and `WITH`, one at a time. The subqueries of writes follow.
6. `query/src/bind` goes, but for the lowering of expressions. The fences, `growth`, `volatile`, `lateral_guards`, `pinned`,
   `copied_conditions` and `dependencies` go with it.

Until the last step, nothing is to be added to `query/src/bind` that the tree could take. In the meantime the two binders must agree on a
query's result types, since one may describe what the other runs. The differential tool counts a disagreement as a wrong answer.
